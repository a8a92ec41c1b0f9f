# A short write starved behind long ones
Area: The kernel and memory

- **Showed.** Beside threads that wrote 4 MB at a time, a write of one byte waited for seconds on one CPU.
- **Cause.** Waiters only polled, and a writer had claimed the file again before their next turn.
- **Fix.** They form a line, which is not saved. A long transfer may not pass it. A short one may, since it claims nothing: so no convoy outlasts the long ones.
- **Test.** `turns::a_short_write_gets_in_between_long_ones`.
- **Cost.** None known; not measured.
