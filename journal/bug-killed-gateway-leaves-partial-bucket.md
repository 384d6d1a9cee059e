# A store node that died during `DeleteBucket` left a part of the bucket

**Found by** an independent model tester of requests under faults. The bucket accepted PUTs in some directories, answered 404
in others, and could not be listed. An interrupted `CreateBucket` has the same effect.

**Cause.** Both operations change a record in every index group, and only a repeated request completed them.

**Fix.** Every 2 s, the first healthy store node lists the buckets of all groups. It creates the missing records of a bucket whose
partial records have not changed since the last listing. The client got no answer, so either result is allowed, and this one keeps
any object that was accepted meanwhile. A running deletion's fences refuse the attempt.

A repair by the request that meets a missing record was rejected: it would also run during every ordinary deletion.

**Cost.** One query of each index group every 2 s. The bucket stays partial for up to 4 s, or until the dead node's fences expire after 10 s.

**Limit,** from reading: if that node is paused in its attempt while a client deletes the same partial bucket, the empty bucket exists again.

**Test.** `tests/stand_ins/test_partial_buckets.py`. The kill's timing is not controlled, so it interrupts 200 requests.
