# Queries over the whole archive on 1,000 machines

## Question

Does coldq answer the analysts' queries over months and years on 14 TB, correctly and in their time, while machines fail? The [last run](thousand-machines.md) loaded 9.6 TB, and two of its
wide queries failed. One machine cannot answer this: the archive needs 19 TB of disk with 8 + 3 coding, which is at least 900 of the small machines, and the failures came from 1,000 peers and 2,000 workers.

A rehearsal on 16 machines, each with the same bytes as in the large run, first answers whether the script works, whether the store works with nearly full disks, and which queries fail at that density.
A second, on 64 machines with 64 days, asks whether division, waves and the store's new transfer window hold where the network uses the cores. The window acts only with many peers.

## Method

- **One archive, latest day first.** The earlier script loaded 45 days, measured, and extended them. That put the large queries into the first minutes, when the overlay network is most broken. A load that
  is cut short now lacks only the oldest days.
- **Samples are checked afterwards.** The generator is deterministic, so one machine can regenerate a sample and compare it with the saved result, while no cluster is held. The joins, the shuffle and the
  analysts' queries still get whole reference answers on the cluster.
- **No metering.** Reading the stand-ins' counters takes seconds for each query, and gave no figure last time. Dollars and CPU time are the engine's own.
- **65 MB of packages and one compressed binary** are copied instead of 600 MB, which took six minutes.

**1,000 machines could not be had.** The pool refused more than 500. Their disks hold half of the archive, so the run has 270 real days instead of 540, on 487 worker machines of two cores, which keeps the
number of cores. Queries of up to a year then have their full size. Those over everything have half of it, and the store has half as many peers.
