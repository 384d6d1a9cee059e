# What breaks at the limits

**Question.** Do waves work on a cluster, and do forty analysts, writes and `table optimize` end with right answers while machines are destroyed, paused and cut off?
On 32 cores, forty real-size queries and a stage of over 2,000 tasks saturate the machine before they reach any limit of the design.
