# Ctrl-Z below a wrapper script can leave dash without echo

- Found by: an independent model tester of the shell, in 5 of 110 runs. It did not occur under bash or without the wrapper.
- Cause, from reading: the wrapper stops first and dash takes the terminal, so `set_input_mode` does not restore the mode.
- Fix: open; none was tried. Restoring the mode from the background could race with the parent's own change. The mode itself stays, since it keeps pasted SQL intact.
- Test: none.
