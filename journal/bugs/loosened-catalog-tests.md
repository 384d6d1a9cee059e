# Four tests of the catalog had been loosened

Found by a review of the tests' history.

| ID | Loosened | Now |
|---|---|---|
| K82 | The sequences on an attached catalog passed without a successful write to it | Each ends with an insertion without a fault, which must commit |
| K84 | A failed `table optimize` could keep any steps, if they were as many as it reported | It keeps exactly the reported ones, by their row counts. Only after a kill or an unknown outcome may it keep more. The original prefix of steps no longer holds, since they run concurrently |
| K90 | Two tests of `gc` ignored the files of backup attempts | They compare all files again, under a policy without backup attempts |
| K90 | A test hid a file from a concurrent promotion | The file stays, in another directory. A second test checks the refusal beside the sources |

The timeout of 20 s for the killed table commands of `checks.promises` stays. They are killed within a second, so it shortens only the wait for their queries' outcomes.
