"""The suites that run inside the sandbox: CPython's, libuv's, and the Open POSIX Test Suite.

Each runs as nobody, with no network but loopback, in batches. A batch prints `verdict CASE passed|failed`
as it goes. If it dies or hangs, the case that it was in has failed, and the rest make a new batch.
"""

import fnmatch
import itertools
import os
import re
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from sources import debian_source

CPYTHON_MODULES = "os posix io fcntl mmap select selectors poll epoll signal socket subprocess threading time asyncio"
BATCH = 40
# Seconds without a line of output.
PATIENCE = 120
NOBODY = 65534
AS_NOBODY = f"setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups".split()
VARIABLES = "PATH=/usr/bin:/bin LANG=C.UTF-8 HOME=/nonexistent UV_TEST_TIMEOUT_MULTIPLIER=4"
# A shell's background job ignores SIGINT, and native cases that wait for one would hang.
ENVIRONMENT = f"env -i --default-signal {VARIABLES}".split()
# Its processes end with it, and it has a /tmp of its own.
APART = "unshare --net --ipc --pid --fork --kill-child --mount-proc sh -c".split() + [
    'ip link set lo up && mount -t tmpfs none /tmp && mount -t tmpfs none /dev/shm && cp -a . /tmp/suite && cd /tmp/suite && "$@"',
    "sh",
]


def cpython(options):
    files = Path(__file__).with_name("cpython_cases.py")
    command = ["/usr/bin/python3.11", files.name]
    modules = options.parts or CPYTHON_MODULES.split()
    cases = subprocess.check_output([*command, "--list", *modules], cwd=files.parent, text=True).split()
    return run_each_way(options, {files.name: files}, command, cases)


def libuv(options):
    source = debian_source("libuv1")
    build, flags = (source / "build-i386", ["-DCMAKE_C_FLAGS=-m32"]) if options.i386 else (source / "build", [])
    subprocess.check_call(["cmake", "-S", source, "-B", build, *flags], stdout=subprocess.DEVNULL)
    subprocess.check_call(["make", "-s", "-C", build, f"-j{options.jobs}", "uv_run_tests_a"])
    runner = build / "uv_run_tests_a"
    listed = subprocess.check_output([runner, "--list"], env={"UV_RUN_AS_ROOT": "1"}, text=True)
    cases = chosen(options, [line.split()[0] for line in listed.splitlines()])
    files = {"runner": runner, "test/fixtures": source / "test/fixtures"}
    return run_each_way(options, files, one_by_one("./runner $case"), cases)


def posix(options):
    source = debian_source("posixtestsuite")
    sources = {f"{file.parent.name}.{file.stem}": file for file in source.glob("conformance/interfaces/*/[0-9]*-*.c")}
    built, flags = (source / "built-i386", ["-m32"]) if options.i386 else (source / "built", [])
    built.mkdir(exist_ok=True)

    def builds(case):
        compiler = ["cc", "-w", "-s", "-D_GNU_SOURCE", "-I", source / "include", sources[case], "-o", built / case]
        return (built / case).exists() or subprocess.call(compiler + flags, stderr=subprocess.DEVNULL) == 0

    cases = chosen(options, sorted(sources))
    with ThreadPoolExecutor(options.jobs) as pool:
        cases = list(itertools.compress(cases, pool.map(builds, cases)))
    # Some cases signal their whole process group.
    return run_each_way(options, {"built": built}, one_by_one("timeout -s KILL 60 setsid --wait built/$case"), cases)


def chosen(options, cases):
    return [case for case in cases if any(fnmatch.fnmatch(case, part) for part in options.parts or ["*"])]


def one_by_one(command):
    """For a suite in which each case is a command that succeeds or fails."""
    script = f"for case; do {command} 2>&1 && it=passed || it=failed; echo; echo verdict $case $it; done"
    return ["sh", "-c", script, "sh"]


def run_each_way(options, files, command, cases):
    sandbox = [options.understudy, "sandbox", "--copy", ".:/tmp/suite", "--workdir", "/tmp/suite"]
    # The same as natively. A case maps until it is refused, and each restore makes all of its mappings anew.
    sandbox += ["--sysctl", "vm.max_map_count=" + Path("/proc/sys/vm/max_map_count").read_text().strip()]
    ways = {
        "native": APART,
        "sandboxed": [*sandbox, "--"],
        "restored": [*sandbox, "--restore-every", options.restore_every, "--"],
    }
    inside = ["sh", "-c", f'chown -R {NOBODY}:{NOBODY} . && exec "$@"', "sh", *AS_NOBODY, *ENVIRONMENT]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(options.jobs) as pool:
        for name, original in files.items():
            (shutil.copytree if original.is_dir() else shutil.copy)(original, Path(folder, name))
        runs = {way: [] for way in ways}
        for at in range(0, len(cases), BATCH):
            for way, prefix in ways.items():
                log = options.logs / f"{way}-{at // BATCH}"
                whole = [*prefix, *inside, f"WAY={way}", *command]
                runs[way].append(pool.submit(run_batch, whole, cases[at : at + BATCH], folder, log))
        return {way: {case for batch in batches for case in batch.result()} for way, batches in runs.items()}


def run_batch(command, cases, folder, log):
    """Returns the cases that passed."""
    log.write_text("")
    while True:
        run_until_silent(command + cases, folder, log)
        verdicts = dict(re.findall(r"^verdict (\S+) (\w+)$", log.read_text(errors="replace"), re.MULTILINE))
        after_last_verdict = max((at + 1 for at, case in enumerate(cases) if case in verdicts), default=0)
        cases = cases[after_last_verdict + 1 :]
        if not cases:
            return [case for case, verdict in verdicts.items() if verdict == "passed"]


def run_until_silent(command, folder, log):
    with log.open("a") as output, tempfile.TemporaryDirectory() as scratch:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        environment = os.environ | {"TMPDIR": scratch}
        process = subprocess.Popen(command, cwd=folder, env=environment, start_new_session=True, **streams)
        size = -1
        while size < (size := log.stat().st_size):
            try:
                return process.wait(PATIENCE)
            except subprocess.TimeoutExpired:
                pass
        process.kill()
        process.wait()
