//! The list of commands in `understudy --help`, in groups.

use std::fmt::Write;

use clap::Command;

/// Each heading, with the first command under it. The others follow in the order of their declaration.
const GROUPS: [(&str, &str); 8] = [
    ("Running services", "run"),
    ("Looking", "status"),
    ("Inside a service", "exec"),
    ("Copies and recovery", "export"),
    ("Machines", "nodes"),
    ("Setting up a cluster", "init"),
    ("Daemons", "node"),
    ("Trying it on one machine", "sandbox"),
];

pub fn with_groups(command: Command) -> Command {
    let (heading, literal) = (command.get_styles().get_header(), command.get_styles().get_literal());
    let shown = || command.get_subcommands().filter(|it| !it.is_hide_set());
    let (width, mut list) = (shown().map(|it| it.get_name().len()).max().unwrap_or(0), String::new());
    for subcommand in shown() {
        let name = subcommand.get_name();
        if let Some((title, _)) = GROUPS.iter().find(|(_, first)| *first == name) {
            let _ = writeln!(list, "\n{heading}{title}:{heading:#}");
        }
        let about = subcommand.get_about().cloned().unwrap_or_default();
        let aliases =
            String::from_iter(subcommand.get_visible_aliases().map(|alias| format!(" [alias: {alias}]")));
        let _ = writeln!(list, "  {literal}{name:width$}{literal:#}  {about}{aliases}");
    }
    let options = format!("{heading}Options:{heading:#}\n{{options}}");
    command
        .help_template(format!("{{about}}\n\n{{usage-heading}} {{usage}}\n{list}\n{options}{{after-help}}"))
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn every_command_is_listed_under_a_heading() {
        let help = with_groups(crate::Arguments::command()).render_help().to_string();
        let group = |title| help.split("\n\n").find(|it| it.starts_with(title)).expect(title);
        let listed = GROUPS.iter().flat_map(|(title, _)| group(title).lines().skip(1));
        let listed = Vec::from_iter(listed.filter_map(|line| line.split_whitespace().next()));
        let all = crate::Arguments::command();
        let shown = all.get_subcommands().filter(|it| !it.is_hide_set()).map(Command::get_name);
        assert_eq!(listed, Vec::from_iter(shown));
        assert!(group("Machines").contains("  drain ") && help.contains("--home"));
    }
}
