//! `understudy nodes`

use anyhow::Result;
use bytesize::ByteSize;
use control::fleet::Scope;
use control::home::Home;
use control::status::NodeStatus;

use crate::operator::{print_json, print_table, warn_if_partial, with_view};

/// List the nodes, and what each holds
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy nodes --json")]
pub struct Arguments {
    /// Print an array of objects
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let survey = with_view(home, async |cluster| cluster.survey(Scope::All).await)?;
    let nodes = NodeStatus::all(&survey.fleet);
    if arguments.json {
        return print_json(&nodes);
    }
    warn_if_partial(&survey);
    print_table(
        ["NAME", "RACK", "STATE", "ADDRESS", "PRIMARIES", "REPLICAS", "MEMORY", "VERSION", "KEPT"],
        nodes.into_iter().map(row),
    )
}

fn row(node: NodeStatus) -> [String; 9] {
    let state = match node.maintenance {
        _ if node.lacks_etcd => format!("{} (no etcd)", node.state),
        Some(it) if it.is_cut_short => format!("{} (seats no longer kept)", node.state),
        Some(it) => format!("{} (seats kept until {})", node.state, it.until),
        None => node.state.to_string(),
    };
    [
        node.name.to_string(),
        node.rack,
        state,
        node.address.to_string(),
        node.primaries.to_string(),
        node.replicas.to_string(),
        format!("{} of {}", ByteSize(node.memory_used), ByteSize(node.memory_offered)),
        node.versions.to_string(),
        if node.kept == 0 { "-".into() } else { format!("{} ({})", node.kept, ByteSize(node.kept_bytes)) },
    ]
}
