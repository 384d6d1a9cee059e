# Old and damaged disks

## Problem

Random faults, one at a time, had lost nothing. Targeted scenarios at ee8a928 did:

| Scenario | Result |
|---|---|
| Replica B returns with an old disk, C lags, and A, which has every write, is paused | B and C elected a leader, and 10 to 25 of 45 objects were lost. After A resumed, the group that it led answered 503 for good |
| One bit of an inline body flips in the leader's database | A wrong query result |
| One log record is damaged | The log was silently truncated there |
| Every block of a node is damaged, and another node is wiped later | The copies that nobody read were never repaired, so objects were lost |

## Recovery

A restarted replica counted its own status towards a majority. But a forgotten write is on exactly one of its two peers, and it
cannot know which. It now needs both.

| Option | Verdict |
|---|---|
| A new Raft ID at every start | Safe, but no group survives a power loss on all nodes |
| Trust one peer that has run without interruption and believes that it leads | Unsafe: the other two may have elected a later leader behind a partition |
| A marker of clean shutdown | A copy of the disk has the marker too |
| Wait for both peers, also if they are recovering themselves | Chosen. A restart while another replica is down stops the group until that one, or an empty replacement, answers |

The old code only filtered messages by the peers' *committed* votes, and stopped filtering once its log had caught up. A vote that
the replica had granted just before the crash was therefore forgotten. It now stores the highest vote of its peers.

The store gave up its search for a leader after 10 s, and the S3 client after 8 s, so no user ever saw the store's explanation.
The new test found that. The search now ends after 5 s.

## Diverged replicas

The outage had its own cause. openraft treats a follower's committed entries as matching any leader's, so A acknowledged entries that
it never applied, seemed caught up, and was handed the leadership. An operator who accepts a loss creates the same state on
purpose. A follower now compares each log ID from the current leader with its last applied one. Terms never decrease along a log,
so a higher term at or before that index, or a lower one at or after it, proves the divergence. The replica is then rebuilt.

My first design for accepted losses had a generation number, and discarded a replica that was addressed from a later generation.
A new learner that has received half of the log looks the same, and would have been discarded again and again.

The test of an accepted loss then listed 8 of 16 objects that were written *afterwards*: the loss had taken directory rows that the
gateways still cached. Such a group now treats every group as nested in every directory.

## Checksums of the index

redb has a checksum per page, but verifies it only in an integrity check.

| Option | Verdict |
|---|---|
| A checksum in each row | Needs a migration. A damaged key or branch page still makes a row appear absent, and a missing catalog version is a wrong answer too |
| Compare inline bodies with their ETag | MD5 of up to 64 KiB per ranged read, and covers nothing else |
| redb's integrity check at the start, then a CRC-32 per page in memory, checked below redb's cache | Chosen. It covers every byte, needs no format change, and takes 0.2% of the file's size in memory. The start reads the file twice |

## Torn or damaged log records

"Valid records follow the invalid one" does not prove damage, because a power loss may persist the later pages of one write. It
also misses damage to the last record. The writer instead notes the synced position in a second file, which it never syncs. After
a power loss that position may lag. Damage beyond it is then taken for a torn write, which makes the disk an old one, and recovery covers that.

## Other members of these classes

Now detected as well: a missing log segment, a database older than the log's purge point, a damaged `raft-id`, damage to a received
snapshot before it is installed, and a frame that is damaged between two nodes. Three replicas that were all discarded do not found a
new, empty group.

## Accepting a loss, at 1bd77706

A group that loses all three replicas stops too, unless the store nodes are empty.
Each group without a leader then continues from its most recent reachable replica. Groups that have a leader, or elect one
because a node returns while the command runs, are not changed.
A replica that returns later drops the writes that the group lacks. From then on, the group's listings ask all groups.
