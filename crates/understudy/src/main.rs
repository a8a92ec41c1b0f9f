//! The `understudy` command. Each subcommand lives in the module of its name.

#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod output;

mod apply;
mod archive;
mod backup;
mod choosing;
mod completions;
mod control;
mod cordon;
mod cp;
mod daemon;
mod differences;
mod doctor;
mod drain;
mod dump;
mod etcd;
mod events;
mod exec;
mod export;
mod files_id;
mod fleet_file;
mod forget;
mod gateway;
mod gateways;
mod health_options;
mod help;
mod images;
mod init;
mod issue;
mod join;
mod kill;
mod lab;
mod lifecycle;
mod lineage;
mod logs;
mod machines;
mod maintain;
mod network;
mod node;
mod nodes;
mod operator;
mod overrides;
mod program;
mod publish;
mod reclaim;
mod recover;
mod references;
mod reloads;
mod renew;
mod restore;
mod resume;
mod retention;
mod revoke;
mod rewind;
mod rm;
mod rollout;
mod route;
mod run;
mod sandbox;
mod scratch;
mod secrets;
mod selector;
mod site;
mod spec;
mod stand_ins;
mod status;
mod system_files;
mod takeover;
mod text_file;
mod top;
mod unpack;
mod update;
mod variables;
mod web;
mod why;

use std::alloc::System;
use std::path::PathBuf;
use std::process::ExitCode;

use ::control::api::Change;
use ::control::home::Home;
use ::sandbox::UrgentApart;
use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use shortage::Patient;

/// Runs unmodified Linux servers as fault-tolerant services.
#[derive(Parser)]
#[command(
    version,
    after_help = "\
Try it on one machine:
  understudy dev up
  understudy run kv -- redis-server --protected-mode no
  understudy dev exec -- redis-cli -h 10.200.0.1 ping"
)]
struct Arguments {
    /// The folder with a cluster's settings and credentials [default: ~/.understudy]
    #[arg(long, env = "UNDERSTUDY_HOME", global = true, value_name = "FOLDER", hide_env_values = true)]
    home: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

impl Arguments {
    fn read() -> Self {
        let mut command = help::with_groups(Self::command());
        let matches = command.try_get_matches_from_mut(std::env::args_os()).unwrap_or_else(|error| {
            let words = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
            let message = variables::without_values(&error, &words);
            if error.use_stderr() && message != error.to_string() {
                output::print_aside(message);
                std::process::exit(error.exit_code());
            }
            error.exit()
        });
        Self::from_arg_matches(&matches).unwrap_or_else(|error| error.format(&mut command).exit())
    }
}

// Their order decides their groups in the help.
#[derive(Subcommand)]
enum Command {
    Run(run::Arguments),
    Apply(apply::Arguments),
    Spec(spec::Arguments),
    /// End services' programs, with SIGTERM and then SIGKILL; their addresses and files are kept
    #[command(after_help = "Example:\n  understudy stop --grace 1m db")]
    Stop(lifecycle::StopArguments),
    /// Start the programs of services that are staged, stopped or have exited, with the files that they left
    #[command(after_help = "Example:\n  understudy start db")]
    Start(lifecycle::Arguments),
    /// Stop services' programs, and start them again
    #[command(after_help = "Example:\n  understudy restart db")]
    Restart(lifecycle::Arguments),
    Update(update::Arguments),
    Rm(rm::Arguments),
    Secret(secrets::Arguments),
    #[command(visible_alias = "ps")]
    Status(status::Arguments),
    Top(top::Arguments),
    Why(why::Arguments),
    Events(events::Arguments),
    Web(web::Arguments),
    Logs(logs::Arguments),
    Exec(exec::Arguments),
    Cp(cp::Arguments),
    Dump(dump::Arguments),
    Kill(kill::Arguments),
    Export(export::ExportArguments),
    Import(export::ImportArguments),
    Backup(backup::Arguments),
    Restore(restore::Arguments),
    Site(site::Arguments),
    Takeover(takeover::Arguments),
    Recover(recover::Arguments),
    Resume(resume::Arguments),
    Reclaim(reclaim::Arguments),
    Nodes(nodes::Arguments),
    Gateways(gateways::Arguments),
    /// Move every replica off some nodes or racks, and return when they hold nothing
    #[command(after_help = "Example:\n  understudy drain n4 n5     # then patch them, and undrain them")]
    Drain(machines::Machines),
    /// Let drained nodes hold replicas again
    Undrain(machines::Machines),
    Maintain(maintain::Arguments),
    /// Give some nodes no new replicas, and leave them those that they have
    #[command(after_help = "Example:\n  understudy cordon n4")]
    Cordon(machines::Machines),
    /// Let cordoned nodes take new replicas again
    Uncordon(machines::Machines),
    Forget(forget::Arguments),
    Network(network::Arguments),
    Init(init::Arguments),
    Issue(issue::Arguments),
    Token(join::TokenArguments),
    Join(join::JoinArguments),
    Renew(renew::Arguments),
    Revoke(revoke::Arguments),
    Doctor(doctor::Arguments),
    /// Print the script that lets a shell complete these commands, and the names of services and nodes
    #[command(after_help = "Example:\n  source <(understudy completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
    Node(node::Arguments),
    Gateway(gateway::Arguments),
    Announce(route::AnnounceArguments),
    Route(route::RouteArguments),
    Control(control::Arguments),
    Etcd(etcd::Arguments),
    Archive(archive::Arguments),
    /// Run a program in the sandbox, with no cluster
    #[command(
        after_help = "Example:\n  understudy sandbox --restore-every 50ms -- python3 -c 'print(sum(range(10**7)))'"
    )]
    Sandbox(sandbox::Arguments),
    /// Run a whole cluster on this machine, and break it
    Dev(lab::Arguments),
    /// Put services under load, and check every answer
    Load(lab::Arguments),
    /// Measure services on a local cluster
    Bench(lab::Arguments),
    /// Strike a local cluster with random faults, and check every promise
    Campaign(lab::Arguments),
    /// Write the manual pages in a folder
    #[command(hide = true)]
    Manual {
        folder: PathBuf,
    },
    #[command(hide = true)]
    Publish(publish::Arguments),
}

shortage::start_threads_safely!();

#[global_allocator]
static HEAP: Patient<UrgentApart<System>> = Patient(UrgentApart(System));

fn main() -> ExitCode {
    completions::answer_shell(Arguments::command);
    match dispatch(Arguments::read()).and_then(|code| output::require_whole().map(|()| code)) {
        Ok(code) => code,
        Err(error) if error.is::<output::ReaderLeft>() => ExitCode::SUCCESS,
        Err(error) => {
            tell!("understudy: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn dispatch(Arguments { home, command }: Arguments) -> Result<ExitCode> {
    let home = || Home::or_default(home);
    let outcome = match command {
        Command::Sandbox(arguments) => return sandbox::main(arguments),
        Command::Exec(arguments) => return exec::main(&home()?, arguments),
        Command::Run(arguments) => run::main(&home()?, arguments),
        Command::Apply(arguments) => apply::main(&home()?, arguments),
        Command::Spec(arguments) => spec::main(&home()?, arguments),
        Command::Status(arguments) => status::main(&home()?, arguments),
        Command::Why(arguments) => why::main(&home()?, arguments),
        Command::Top(arguments) => top::main(&home()?, arguments),
        Command::Events(arguments) => events::main(&home()?, arguments),
        Command::Web(arguments) => web::main(&home()?, arguments),
        Command::Logs(arguments) => logs::main(&home()?, arguments),
        Command::Cp(arguments) => cp::main(&home()?, arguments),
        Command::Dump(arguments) => dump::main(&home()?, arguments),
        Command::Secret(arguments) => secrets::main(&home()?, arguments),
        Command::Kill(arguments) => kill::main(&home()?, arguments),
        Command::Stop(arguments) => lifecycle::stop(&home()?, arguments),
        Command::Start(arguments) => lifecycle::main(&home()?, Change::Start, arguments),
        Command::Restart(arguments) => lifecycle::main(&home()?, Change::Restart, arguments),
        Command::Update(arguments) => update::main(&home()?, arguments),
        Command::Rm(arguments) => rm::main(&home()?, arguments),
        Command::Recover(arguments) => recover::main(&home()?, arguments),
        Command::Resume(arguments) => resume::main(&home()?, arguments),
        Command::Reclaim(arguments) => reclaim::main(&home()?, arguments),
        Command::Nodes(arguments) => nodes::main(&home()?, arguments),
        Command::Drain(arguments) => drain::main(&home()?, arguments),
        Command::Undrain(arguments) => drain::undo(&home()?, arguments),
        Command::Network(arguments) => network::main(&home()?, arguments),
        Command::Maintain(arguments) => maintain::main(&home()?, arguments),
        Command::Cordon(arguments) => cordon::main(&home()?, arguments),
        Command::Uncordon(arguments) => cordon::undo(&home()?, arguments),
        Command::Forget(arguments) => forget::main(&home()?, arguments),
        Command::Dev(_) | Command::Load(_) | Command::Bench(_) | Command::Campaign(_) => lab::hand_over(),
        Command::Init(arguments) => init::main(&home()?, arguments),
        Command::Issue(arguments) => issue::main(&home()?, arguments),
        Command::Renew(arguments) => renew::main(&home()?, arguments),
        Command::Revoke(arguments) => revoke::main(&home()?, arguments),
        Command::Doctor(arguments) => doctor::main(&home()?, arguments),
        Command::Node(arguments) => node::main(&home()?, arguments),
        Command::Gateway(arguments) => gateway::main(&home()?, arguments),
        Command::Announce(arguments) => route::announce(arguments),
        Command::Route(arguments) => route::route(arguments),
        Command::Control(arguments) => control::main(&home()?, arguments),
        Command::Etcd(arguments) => etcd::main(&home()?, arguments),
        Command::Archive(arguments) => archive::main(&home()?, arguments),
        Command::Export(arguments) => export::export(&home()?, arguments),
        Command::Import(arguments) => export::import(&home()?, arguments),
        Command::Backup(arguments) => backup::main(&home()?, arguments),
        Command::Restore(arguments) => restore::main(&home()?, arguments),
        Command::Site(arguments) => site::main(&home()?, arguments),
        Command::Takeover(arguments) => takeover::main(&home()?, arguments),
        Command::Gateways(arguments) => gateways::main(&home()?, arguments),
        Command::Token(arguments) => join::token(&home()?, arguments),
        Command::Join(arguments) => join::join(home(), arguments),
        Command::Completions { shell } => completions::print_script(shell),
        Command::Manual { folder } => completions::write_manual(Arguments::command(), &folder),
        Command::Publish(arguments) => publish::main(&home()?, arguments),
    };
    outcome.map(|()| ExitCode::SUCCESS)
}
