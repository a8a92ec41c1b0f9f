# Which process is the program
Area: Operating and security

**In short.** Tell the main process and then each other once, and take the crash of a daemon that listens for the program's.

**A stop tells the main process, and when that has ended, each that is left, once. A daemon's crash is the program's, and `--pid-file` says which process is meant.**

## The problem

An independent check of 7ba0775 by a model started Redis in nine ways. In six, such as behind `su -c`, a restart killed it with no signal, and lost a confirmed write. An image's `StopSignal` was ignored.
A daemon that died of `SIGSEGV` "exited with status 0", and beside a helper such as cron it stayed `protected`.

## Stopping

[Two](../bugs/server-behind-a-script.md) [fixes](../bugs/script-in-the-background.md) had guessed from a script's exit status whether it had passed the signal on. One guess left a server untold, and the other told it twice, which killed its saving child.
The kernel sees every signal, so it now notes who has had one (`kernel/src/task/stop.rs`), and the status plays no part. All nine ways keep the write.

| Option | Verdict |
|---|---|
| Tell all at once | No. A server that ends its workers in order would lose them first |
| Tell each process when its parent ends | No. A shell with a trap waits for its child, which would never hear |
| Tell all that are left, with no exception | It kills a child that was started to save. In `server \| tee log` it kills `tee`, and then `SIGPIPE` the server |
| Tell such a filter once its writer has ended | Built first. It could still lose what the filter had not yet written |
| **Spare what was started after the signal, and leave a filter to the end of its input** | Chosen. One that does not end by itself costs the whole grace |

An independent check by a model then lost a write behind `bash -c 'trap ... TERM; redis-server; true'`. The shell puts off its trap until Redis ends, so the main process never ended, and Redis was killed untold. So was a server under `SIGSTOP`.
To tell the children of a main process that waits for them was not built: a server may have asked its workers by a pipe. Instead, after half of the grace, each process that handles the signal gets it. A paused one is continued.

## The end

A pid file is read when a process ends, when a signal comes from outside, and before the file is removed. So no write is slower for it.
Each run hands out the same ids, so a file from the last run would name some command of the start script. It counts only once its time has changed. To delete it, as systemd does, would destroy a file that was named by mistake.

Without a pid file, to end the program at any daemon's failure would let a helper cost the server its memory. So only a daemon that listened ends it, and only if nothing else listens (`kernel/src/task/main_process.rs`).
That still misjudges a server with no port beside a helper that has one, and it misses a crash beside a helper that listens. Nothing in the processes tells which is which, so those need `--pid-file`.

**A wrong guess.** At first every orphan's status counted. `sleep 100 & kill $!; exit 0` then gave 143 in about half of its runs, and so would any server that dismisses its workers and exits. A test of system calls showed it.
A process that the program itself has told to end no longer counts, unless it crashes.

## Tests and cost

`life::stopping::*`, `life::daemons::*`, `life::updates::a_server_*`, and `command::the_status_is_*` among the sandbox's.
Records of kinds 57, 58, 125 and 126, whose absence means what it did before. Each signal, `fork` and exit has a few more look-ups; that was not measured.
