//! `understudy exec`

use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use control::client::Primary;
use control::home::Home;
use operations::{Command, MAX_PIECE, Operation, OperationId, Outcome, SessionCall, Window};
use rustix::termios::{self, OptionalActions, Termios};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use wire::ServiceName;

use crate::operator::with_cluster;
use crate::program::scratch_blobs;
use crate::update::with_files;
use crate::variables::parse_variable;

/// A session that is not closed in this time is closed by its service, later.
const FAREWELL: Duration = Duration::from_secs(2);
/// Well within the time for which a service keeps a session.
const KEEP_ALIVE: Duration = Duration::from_secs(20);

/// Run a command inside a service, with its files, network and processes
#[derive(clap::Args)]
#[command(after_help = "\
What the command does is part of the service's state, and it goes on through a failover.

Examples:
  understudy exec web -- nginx -s reload
  understudy exec -it db -- bash
  understudy exec -i db -- mariadb < dump.sql")]
pub struct Arguments {
    /// Pass standard input on
    #[arg(long, short)]
    interactive: bool,
    /// Give it a terminal
    #[arg(long, short)]
    tty: bool,
    /// Set an environment variable, besides those of the service's program
    #[arg(long, short, value_name = "KEY=VALUE", value_parser = parse_variable)]
    env: Vec<String>,
    /// Who to run it as [default: as the service's program]
    #[arg(long, short, value_name = "NAME|UID[:GID]")]
    user: Option<String>,
    /// The folder to start in [default: as the service's program]
    #[arg(long, short, value_name = "DIR")]
    workdir: Option<String>,
    name: ServiceName,
    #[arg(value_name = "COMMAND", trailing_var_arg = true, required = true)]
    command: Vec<String>,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<ExitCode> {
    let Arguments { interactive, tty, mut env, user, workdir, name, command } = arguments;
    let length: usize = command.iter().chain(&env).map(|word| word.len() + 2).sum();
    ensure!(length < 2 * MAX_PIECE, "the command is too long: copy a script in with `understudy cp`");
    if tty {
        env.insert(0, format!("TERM={}", std::env::var("TERM").unwrap_or("xterm".to_owned())));
    }
    with_cluster(home, async |cluster| {
        let survey = cluster.survey_to_read(name).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        let program = cluster.details(fleet, service).await?.0.program;
        let (user, account) = match user {
            Some(user) => {
                let (blobs, _folder) = scratch_blobs()?;
                let program = with_files(cluster, fleet, service, &program, &blobs).await?;
                let (user, account) = sandbox::base::find_user(&program, &user, &blobs)?;
                (user, if program.whole_base { account } else { Default::default() })
            }
            None => (program.user, program.account()),
        };
        let home = account.home_variable();
        let home = home.filter(|_| !program.env.iter().chain(&env).any(|pair| pair.starts_with("HOME=")));
        let (environment, groups) = (home.into_iter().chain(env).collect(), account.groups);
        let workdir = std::path::Path::new("/")
            .join(program.workdir.unwrap_or_default())
            .join(workdir.unwrap_or_default());
        let (workdir, terminal) = (workdir.display().to_string(), tty.then(window));
        let command = Command {
            arguments: command,
            environment,
            groups,
            workdir,
            uid: user.uid,
            gid: user.gid,
            terminal,
        };

        let id = OperationId(rand::random());
        let [mut output, input, mut controls] =
            [(); 3].map(|()| Session { primary: cluster.primary(fleet, service), id });
        if let Outcome::NotRun { status, reason } =
            output.primary.operate(id, &Operation::Exec(command)).await?
        {
            tell!("understudy: {name}: {reason}");
            return Ok(ExitCode::from(status));
        }
        let raw = if tty && interactive { RawTerminal::enter() } else { None };
        let outcome = tokio::select! {
            outcome = output.show_output() => outcome,
            Err(error) = input.send_input(interactive, tty) => Err(error),
            outcome = controls.pass_signals() => outcome,
        };
        drop(raw);
        let _ = timeout(FAREWELL, output.call(SessionCall::Close)).await;
        outcome.map(ExitCode::from)
    })
}

/// Each of the three things that go on at once has its own connection.
struct Session {
    primary: Primary,
    id: OperationId,
}

impl Session {
    async fn call(&mut self, call: SessionCall) -> Result<Outcome> {
        self.primary.operate(self.id, &Operation::Session(call)).await
    }

    /// Returns the command's exit status.
    async fn show_output(&mut self) -> Result<u8> {
        let mut received = [0; 2];
        loop {
            let Outcome::Output { streams, exit } = self.call(SessionCall::Read { received }).await? else {
                bail!("the service gave an answer that makes no sense");
            };
            received = [0, 1].map(|stream| received[stream] + streams[stream].len() as u64);
            // Whoever reads may take a while, as a pager does.
            let show = move || {
                io::stdout().write_all(&streams[0]).and_then(|()| io::stdout().flush())?;
                io::stderr().write_all(&streams[1])
            };
            match spawn_blocking(show).await? {
                // The command is hung up on, perhaps with its work half done.
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                    return Ok(exit.unwrap_or(128 + SignalKind::pipe().as_raw_value() as u8));
                }
                shown => shown?,
            }
            if let Some(status) = exit {
                return Ok(status);
            }
        }
    }

    async fn send_input(mut self, is_wanted: bool, is_terminal: bool) -> Result<()> {
        let (sender, mut pieces) = mpsc::channel(1);
        if is_wanted {
            // Not one of the runtime's threads, which it would wait for at the end.
            std::thread::spawn(move || read_input(&sender));
        } else if !is_terminal {
            drop(sender);
        }
        let mut offset = 0;
        loop {
            let piece = pieces.recv().await.transpose().context("can't read standard input")?;
            let (is_last, mut bytes) = (piece.is_none(), piece.unwrap_or_default());
            while is_last || !bytes.is_empty() {
                let Outcome::Taken(Some(taken)) =
                    self.call(SessionCall::Write { offset, bytes: bytes.clone(), is_last }).await?
                else {
                    return Ok(());
                };
                let count = bytes.drain(..bytes.len().min(taken.saturating_sub(offset) as usize)).count();
                offset += count as u64;
            }
        }
    }

    /// An interrupt goes to the command. What would end this process hangs up on it.
    async fn pass_signals(&mut self) -> Result<u8> {
        let kinds = [
            SignalKind::interrupt(),
            SignalKind::window_change(),
            SignalKind::terminate(),
            SignalKind::hangup(),
        ];
        let [interrupts, resizes, terminations, hangups] = kinds.map(signal);
        let (mut interrupts, mut resizes, mut terminations, mut hangups) =
            (interrupts?, resizes?, terminations?, hangups?);
        let mut count = 0;
        let pass = async {
            loop {
                let is_interrupt = tokio::select! {
                    _ = interrupts.recv() => true,
                    _ = resizes.recv() => false,
                    () = sleep(KEEP_ALIVE) => false,
                };
                let interrupt = SessionCall::Signal { count, signal: kinds[0].as_raw_value() as u8 };
                count += u64::from(is_interrupt);
                tokio::select! {
                    outcome = self.call(if is_interrupt { interrupt } else { SessionCall::Resize(window()) }) => outcome?,
                    // The service is not answering, and its operator has had enough.
                    _ = interrupts.recv() => bail!("interrupted: the command may still be running"),
                };
            }
        };
        tokio::select! {
            outcome = pass => outcome.map(|never: Infallible| match never {}),
            _ = terminations.recv() => Ok(128 + kinds[2].as_raw_value() as u8),
            _ = hangups.recv() => Ok(128 + kinds[3].as_raw_value() as u8),
        }
    }
}

fn read_input(to: &mpsc::Sender<io::Result<Vec<u8>>>) {
    loop {
        let mut piece = vec![0; MAX_PIECE];
        let read = io::stdin().read(&mut piece).map(|count| piece[..count].to_vec());
        if read.as_ref().is_ok_and(Vec::is_empty) || to.blocking_send(read).is_err() {
            return;
        }
    }
}

fn window() -> Window {
    let size = termios::tcgetwinsize(io::stdout()).or_else(|_| termios::tcgetwinsize(io::stdin()));
    size.map_or(Window { rows: 24, columns: 80 }, |size| Window { rows: size.ws_row, columns: size.ws_col })
}

/// While this lasts, every key goes to the command's own terminal.
struct RawTerminal(Termios);

impl RawTerminal {
    fn enter() -> Option<Self> {
        let before = termios::tcgetattr(io::stdin()).ok()?;
        let mut raw = before.clone();
        raw.make_raw();
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &raw).ok().map(|()| Self(before))
    }
}

impl Drop for RawTerminal {
    fn drop(&mut self) {
        let _ = termios::tcsetattr(io::stdin(), OptionalActions::Drain, &self.0);
    }
}
