//! `understudy gateways`

use anyhow::Result;
use control::home::Home;
use wire::Role;

use crate::operator::{print_json, print_table, with_view};

/// List the gateways, and whether each forwards
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy gateways --json")]
pub struct Arguments {
    /// List the etcd members and the control daemons too
    #[arg(long, short)]
    all: bool,
    /// Print an array of objects
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, Arguments { all, json }: Arguments) -> Result<()> {
    let mut parts = with_view(home, async |cluster| cluster.parts().await)?.0;
    parts.retain(|part| all || part.role == Role::Gateway);
    if json {
        return print_json(&parts);
    }
    let warnings = parts
        .iter()
        .flat_map(|it| it.warnings.iter().map(|warning| format!("{} warns: {warning}\n", it.name)));
    let warnings = String::from_iter(warnings);
    let rows = parts.into_iter().map(|it| {
        let state = if it.is_unready { "out of touch".to_owned() } else { it.state.to_string() };
        let [rank, path] = [it.rank, it.path].map(|it| it.unwrap_or("-".to_owned()));
        [it.name, it.role.to_string(), state, it.address.to_string(), rank, path]
    });
    print_table(["NAME", "ROLE", "STATE", "ADDRESS", "RANK", "PATH"], rows)?;
    crate::output::show(format!("{}{warnings}", if warnings.is_empty() { "" } else { "\n" }))
}
