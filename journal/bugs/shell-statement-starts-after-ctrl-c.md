# Queued statements started after Ctrl-C

Ctrl-C behind a full terminal queue takes effect when the editor has read up to it. If the running statement ended first, the next
ones started: behind 12 KB, three ran to their end (dev profile, shared machine). Now an input starts only once the terminal's queue
is empty and the editor has made no edit for 50 ms.

The interval is needed because rustyline does not expose its own buffer. An editor that stalled for longer within its last
buffer still let a statement start: the model that fixed types saw the test fail once, and it failed in 3 of 96 runs of eight at a time on two cores.
An editor stalls while it waits for a CPU, or for the terminal to take its output. So its thread must now also sleep, and the terminal must be writable.
The test then passed 300 such runs. `test_no_statement_starts_while_a_slow_terminal_delays_the_editor` fails without that.
A second pseudo-terminal between the user's and the editor would need no interval, and was not built.

rustyline also drops its buffer at Ctrl-C, and so the start of what was typed next, and it reads Escape and a later Ctrl-C as
one unbound key. While the editor reads ahead, both keys now end the line normally, and a flag marks it as interrupted.
Ctrl-X consumed a later Ctrl-C in the same way (FXX4, by the model that tested these fixes), so that sequence is bound too.
The test is `test_ctrl_c_after_a_prefix_key_discards_a_long_paste`.

**Open (FXZ7, by the model that tested that).** Ctrl-], Ctrl-V and a partial escape sequence read their next key past all bindings. Only the second pseudo-terminal would cover every such key.
