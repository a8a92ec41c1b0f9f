//! The commands that a primary has the kernel run beside the program: a check's, and a stop's.

use std::path::Path;

use model::{ProgramSpec, ServiceSpec};
use operations::{Command, Operation};

/// With the program's environment, folder and user.
pub(crate) fn as_program(program: &ProgramSpec, arguments: Vec<String>) -> Command {
    let workdir = Path::new("/").join(program.workdir.as_deref().unwrap_or_default());
    Command {
        arguments,
        environment: program.environment(),
        workdir: workdir.display().to_string(),
        uid: program.user.uid,
        gid: program.user.gid,
        groups: program.account().groups,
        terminal: None,
    }
}

/// For a line of shell. Also gives the arguments to try if that can't be started.
pub(crate) fn of_line(program: &ProgramSpec, line: &str) -> (Command, Option<Vec<String>>) {
    let is_plain = line.chars().all(|letter| letter.is_alphanumeric() || " -_./:=,@+".contains(letter));
    let words = Vec::from_iter(line.split_whitespace().map(str::to_owned));
    let through_shell = ["/bin/sh", "-c", line].map(str::to_owned).to_vec();
    // A shell is one more program to load, and an image may have none.
    let (arguments, otherwise) = if is_plain { (words, Some(through_shell)) } else { (through_shell, None) };
    (as_program(program, arguments), otherwise)
}

/// What begins the end of a program that runs with this spec.
pub(crate) fn termination(ServiceSpec { program, stop_command, .. }: &ServiceSpec) -> Operation {
    let signal = program.signal_to_stop();
    match stop_command.as_ref().map(|line| of_line(program, line)) {
        Some((command, otherwise)) => Operation::TerminateAfter { command, otherwise, signal },
        None => Operation::Terminate(signal),
    }
}
