# A shuffle in waves waits for its slow workers

**Found by** the [run on 240 machines](../limits-on-240-machines.md), WAV1. A distinct count took 109 s in waves of 480, and 40 s in one wave. Its second stage had no backup, and its longest task took 54 s against a mean of 7.

**Cause.** In waves, every division drew on the 128 permits that are meant for slow workers and underestimated tasks. The first stage's last wave used them all, for tasks that only lagged on a busy machine.
A worker that was ten times slower then kept its task. It gave a task back to its parent only while others were queued.

The first guess was that a refused call stopped the division. An eighth of the run did not show the fault in simulation, because the number of permits does not shrink with it. The first stage's 139 backups in the saved statistics did.

**Options.** Simulated: `measure-scenarios waves-240 --policy '{"max_running_task_count":480}'`, two or three runs each.

| Change | Time | Helpers | Dollars |
|---|---|---|---|
| None | 95, 97 s | 526 | 1.58 |
| Five times the permits, which weakens the bound on invocations | 38, 52 s | 2,120 | 1.27 |
| A slow task without a permit returns to its parent, which repeats it | 39, 47 s | 526 | 1.04 |
| A task that only lags draws on the ordinary permits, as it does without waves | 41, 41 s | 253 | 1.02 |
| **Both** | 41 s or less | 238 | 1.03 |

The last two rows are equal here. The repetition needs no permit, so it also covers queries with more stages or wider waves.

**Cost.** Fewer lagging tasks get helpers. A single scan of 960 tasks in waves of 480 took 18.5 to 18.7 s instead of 16.8 to 18.7 s. An eighth of `waves-scan-8k` took 110 and 114 s instead of 112 and 123 s.

**Test.** `shuffle_in_waves_does_not_wait_for_its_slow_workers`. Three smaller workloads passed without the fix, so it runs the whole scenario.
On [240 machines](../limits-on-240-machines.md#did-the-fixes-cost-speed), half of the data took 19.4 s in waves and 22.6 s in one.
