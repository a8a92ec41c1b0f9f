//! `understudy completions` and the manual pages, which are both made from the commands' own help.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Arg, Command};
use clap_complete::engine::ValueCompleter;
use clap_complete::env::Shells;
use clap_complete::{ArgValueCompleter, CompleteEnv, CompletionCandidate, PathCompleter, Shell};
use control::fleet::{Fleet, Scope};
use control::home::Home;

use crate::operator::with_view;

/// The shell's script sets it, and calls this program back.
const VARIABLE: &str = "UNDERSTUDY_COMPLETE";
/// A prompt must not hang for a cluster that is down.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(1);

pub fn print_script(shell: Shell) -> Result<()> {
    let (shells, mut script) = (Shells::builtins(), Vec::new());
    let shell = shells.completer(&shell.to_string()).context("that shell is not supported")?;
    shell.write_registration(VARIABLE, "understudy", "understudy", "understudy", &mut script)?;
    crate::output::show(script)
}

/// Exits if a shell was asking.
pub fn answer_shell(command: fn() -> Command) {
    let with_names = |subcommand: Command| {
        let name = subcommand.get_name().to_owned();
        subcommand.mut_args(|argument| add_names(&name, argument))
    };
    CompleteEnv::with_factory(|| command().mut_subcommands(with_names)).var(VARIABLE).complete();
}

fn add_names(subcommand: &str, argument: Arg) -> Arg {
    let services = |fleet: &Fleet| fleet.services.values().map(|it| it.name.to_string()).collect();
    let names: fn(&Fleet) -> Vec<String> = match (subcommand, argument.get_id().as_str()) {
        ("run" | "import" | "issue" | "token" | "revoke", _) => return argument,
        ("drain" | "undrain" | "cordon" | "uncordon" | "maintain", _) if argument.is_positional() => {
            |fleet| fleet.nodes.iter().flat_map(|(id, node)| [id.to_string(), node.rack.clone()]).collect()
        }
        ("cp", "source" | "destination") => {
            |fleet| fleet.services.values().map(|it| format!("{}:", it.name)).collect()
        }
        (_, "name" | "names" | "subjects") if subcommand != "forget" => services,
        _ => return argument,
    };
    let takes_paths = subcommand == "cp";
    argument.add(ArgValueCompleter::new(move |begun: &std::ffi::OsStr| {
        let mut names = fleet().map(|fleet| names(&fleet)).unwrap_or_default();
        names.retain(|name| name.as_bytes().starts_with(begun.as_encoded_bytes()));
        names.sort();
        names.dedup();
        let paths = if takes_paths { PathCompleter::any().complete(begun) } else { Vec::new() };
        names.into_iter().map(CompletionCandidate::new).chain(paths).collect()
    }))
}

fn fleet() -> Result<Fleet> {
    let home = Home::or_default(std::env::var_os("UNDERSTUDY_HOME").map(Into::into))?;
    with_view(&home, async |cluster| {
        tokio::time::timeout(COMPLETION_TIMEOUT, cluster.fleet(Scope::All)).await?
    })
}

pub fn write_manual(command: Command, folder: &Path) -> Result<()> {
    clap_mangen::generate_to(command, folder).with_context(|| format!("can't write in {}", folder.display()))
}
