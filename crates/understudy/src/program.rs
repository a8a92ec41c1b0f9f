//! The options that say what a program is and what it sees, which `sandbox`, `run` and `update` share.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use control::size::parse_size;
use image::BlobStore;
use model::{MacAddress, Setting, Stdin};
use sandbox::Signal;
use sandbox::base::{self, CopySpec, OciImage, Originals, Owners};
use wire::ProgramSpec;

use crate::images::Images;
use crate::scratch::ScratchFolder;
use crate::variables::{parse_variable, read_variables, require_no_variable};

pub const DEFAULT_MEMORY: u64 = 4 << 30;

#[derive(clap::Args, Clone, Debug, PartialEq)]
#[command(next_help_heading = "Program options")]
pub struct ProgramOptions {
    /// Set an environment variable
    #[arg(long, short, value_name = "KEY=VALUE", value_parser = parse_variable)]
    env: Vec<String>,
    /// Set the variables in a file, which has KEY=VALUE on each line; --env wins over it
    #[arg(long, value_name = "FILE")]
    env_file: Vec<PathBuf>,
    /// Copy a file or folder in at the start
    #[arg(long, value_name = "HOST_PATH[:GUEST_PATH]")]
    copy: Vec<CopySpec>,
    /// Leave the copies to their owners' numbers, and not to the program's user
    // Keeps who may use each file; there is nothing to measure. Off because the program's user could not
    // write what the operator owns. Turn it on for a tree with several owners whose numbers the program
    // knows. See journal/decisions/defaults.md.
    #[arg(long, requires = "copy")]
    keep_owners: bool,
    /// Who the program starts as [default: root, or the image's user]
    #[arg(long, short, value_name = "NAME|UID[:GID]")]
    user: Option<String>,
    /// The folder to start in
    #[arg(long, short, value_name = "DIR", value_parser = parse_path)]
    workdir: Option<String>,
    /// Take the files, and by default the command, from an image or another machine's root, and not from this machine
    #[arg(long, value_name = "FOLDER[:TAG]|TAR[:TAG]|REGISTRY/NAME:TAG")]
    image: Option<PathBuf>,
    /// Where the program writes the id of its main process, which gets the signals, and whose end is the program's
    #[arg(long, value_name = "PATH", value_parser = parse_path)]
    pid_file: Option<String>,
    /// The signal that asks the program to stop [default: the image's, or TERM]
    #[arg(long, value_name = "SIGNAL")]
    stop_signal: Option<Signal>,
    /// Its standard input: null, which ends at once, or open [default: null for a new service, and open for `sandbox`]
    // `open` keeps alive an old server that quits at the end of its console's input; there is nothing to measure. Off
    // because a start script that reads its input then hangs. See journal/decisions/whole-machine.md.
    #[arg(long, value_name = "null|open")]
    stdin: Option<Stdin>,
    /// The name of the program's machine [default: the service's name]
    #[arg(long, value_name = "NAME", value_parser = parse_hostname)]
    hostname: Option<String>,
    /// The MAC address that the program sees, as for a licence. No packet has it
    #[arg(long, value_name = "MAC")]
    mac_address: Option<MacAddress>,
    /// Set one of the kernel's values in /proc/sys. `status` names those that have no effect
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_sysctl)]
    sysctl: Vec<(String, String)>,
    /// The limit on pages touched and on the kernel's objects [default: 4G]
    #[arg(long, short, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// The limit on what the program writes to files [default: 16G]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    disk: Option<u64>,
    /// How many cores the program sees and uses, such as 8. For a service it also limits CPU time, and may be a
    /// fraction such as 0.5 [default: it sees 4]
    // As a limit, it keeps a program that only computes from its neighbours' cores; that gain was not
    // measured. Off because it also holds a program back while cores are idle. Set it for such a program. See
    // journal/decisions/fair-shares.md.
    #[arg(long = "cpus", value_name = "CORES", value_parser = parse_millicores)]
    pub millicores: Option<u32>,
    /// Never turn the program's busy system calls into jumps: slower, but its code stays exactly as it is
    // A program that reads its own code or gs base then sees what it expects. Off because a null call takes
    // 2.4 µs with it, and 0.33 without. Turn it on for such a program, or to rule patches out of a failure.
    // See journal/decisions/kernel-in-place.md and journal/runs/earlier-figures.md.
    #[arg(long)]
    no_patching: bool,
    /// Hide every processor feature but these, named as in /proc/cpuinfo. `ia32` alone keeps to nodes that run 32-bit programs
    // Lets the service use machines that have only these. Off because the program loses the other
    // instructions for life; what that costs was not measured. Set it in a mixed fleet whose smaller kind
    // stands idle. See journal/decisions/ordinary-programs.md.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    cpu_features: Option<Vec<String>>,
    /// The program and its arguments
    #[arg(value_name = "COMMAND", trailing_var_arg = true)]
    command: Vec<String>,
}

/// What a command has read from this machine into one store of blobs.
#[derive(Default)]
pub struct Inputs {
    images: Images,
    originals: Originals,
    variables: BTreeMap<PathBuf, Vec<String>>,
    /// Programs that have nothing but their image and user, and then their copies too, by the options that gave those.
    uncopied: BTreeMap<String, ProgramSpec>,
    bases: BTreeMap<String, ProgramSpec>,
}

impl ProgramOptions {
    /// Puts the contents of the image and of the copies in `blobs`.
    pub fn into_spec(self, inputs: &mut Inputs, blobs: &BlobStore) -> Result<ProgramSpec> {
        self.complete(self.base(inputs, blobs)?, inputs)
    }

    /// The same, and the list of them too.
    pub fn to_stowed_spec(&self, inputs: &mut Inputs, blobs: &BlobStore) -> Result<ProgramSpec> {
        let key = format!("{:?}", (&self.image, &self.copy, self.keep_owners, &self.user, &self.workdir));
        if !inputs.bases.contains_key(&key) {
            let base = image::listing::stow(self.base(inputs, blobs)?, blobs)?;
            inputs.bases.insert(key.clone(), base);
        }
        self.complete(inputs.bases[&key].clone(), inputs)
    }

    /// A program with these options, and the files and user of another.
    pub fn with_files_of(&self, other: &ProgramSpec, inputs: &mut Inputs) -> Result<ProgramSpec> {
        ensure!(
            self.user == user_option(other),
            "its files belong to its user, so --user can't change beside --files: name them with --image or --copy"
        );
        let ProgramSpec { user, hard_links, listing, whole_base, image, origins, secrets, mut env, .. } =
            other.clone();
        let asked = image.clone().unwrap_or_default();
        env.retain(|pair| asked.env.contains(pair));
        let (command, workdir) =
            ([asked.entrypoint, asked.arguments].concat(), self.workdir.clone().or(asked.workdir));
        let base = ProgramSpec {
            command,
            env,
            workdir,
            user,
            hard_links,
            listing,
            whole_base,
            image,
            origins,
            secrets,
            ..ProgramSpec::default()
        };
        self.complete(base, inputs)
    }

    fn base(&self, inputs: &mut Inputs, blobs: &BlobStore) -> Result<ProgramSpec> {
        let key = format!("{:?}", (&self.image, &self.user, &self.workdir));
        if !inputs.uncopied.contains_key(&key) {
            let mut spec = ProgramSpec::default();
            self.apply_image(&mut spec, self.read_image(inputs, blobs)?, blobs)?;
            inputs.uncopied.insert(key.clone(), spec);
        }
        let mut spec = inputs.uncopied[&key].clone();
        self.apply_copies(&mut spec, inputs, blobs)?;
        Ok(spec)
    }

    fn complete(&self, base: ProgramSpec, inputs: &mut Inputs) -> Result<ProgramSpec> {
        let mut spec = ProgramSpec { memory: DEFAULT_MEMORY, ..base };
        self.apply_settings(&mut spec, inputs)?;
        ensure!(!spec.command.is_empty(), "there is nothing to run: end with -- COMMAND");
        Ok(spec)
    }

    pub fn read_image(&self, inputs: &mut Inputs, blobs: &BlobStore) -> Result<Option<OciImage>> {
        self.image.as_ref().map(|name| inputs.images.read(name, blobs)).transpose()
    }

    /// Changes what these options name, and nothing else. `image` is from [`Self::read_image`].
    pub fn apply_to(
        &self,
        spec: &mut ProgramSpec,
        image: Option<OciImage>,
        inputs: &mut Inputs,
        blobs: &BlobStore,
    ) -> Result<()> {
        let former = spec.user;
        self.apply_image(spec, image, blobs)?;
        base::hand_over_copies(spec, former);
        self.apply_copies(spec, inputs, blobs)?;
        self.apply_settings(spec, inputs)
    }

    /// With the user and the folder, which decide whose the copies are, and where.
    fn apply_image(&self, spec: &mut ProgramSpec, image: Option<OciImage>, blobs: &BlobStore) -> Result<()> {
        if let Some(image) = image {
            image.lay_under(spec);
            base::find_account_again(spec, blobs)?;
            spec.origins.image = self.image.as_deref().map(crate::images::lasting_name);
        }
        let named = self.user.as_ref().map(|name| base::find_user(spec, name, blobs)).transpose()?;
        let user = named.as_ref().map(|(user, _)| *user);
        spec.image.iter_mut().for_each(|image| image.yield_to(&[], &[], self.workdir.as_deref(), user));
        spec.workdir = self.workdir.clone().or(spec.workdir.take());
        named.into_iter().for_each(|named| spec.set_user(named));
        Ok(())
    }

    fn apply_copies(&self, spec: &mut ProgramSpec, inputs: &mut Inputs, blobs: &BlobStore) -> Result<()> {
        let owners = if self.keep_owners { Owners::Kept } else { Owners::Program };
        inputs.originals.add_copies(owners, spec, &self.copy, blobs)?;
        // Each release of a server may come from a folder of its own.
        spec.origins
            .copies
            .retain(|origin| self.copy.iter().all(|it| !origin.ends_with(&format!(":{}", it.guest))));
        for CopySpec { host, guest } in &self.copy {
            spec.origins.copies.push(format!("{}:{guest}", std::path::absolute(host)?.display()));
            spec.origins.keeps_owners = self.keep_owners;
        }
        Ok(())
    }

    fn apply_settings(&self, spec: &mut ProgramSpec, inputs: &mut Inputs) -> Result<()> {
        let Self {
            env,
            env_file,
            pid_file,
            stop_signal,
            stdin,
            hostname,
            mac_address,
            sysctl,
            memory,
            disk,
            millicores,
            no_patching,
            cpu_features,
            command,
            copy: _,
            keep_owners: _,
            user: _,
            workdir: _,
            image: _,
        } = self.clone();
        for file in &env_file {
            if !inputs.variables.contains_key(file) {
                inputs.variables.insert(file.clone(), read_variables(file)?);
            }
        }
        let env = Vec::from_iter(env_file.iter().flat_map(|file| inputs.variables[file].clone()).chain(env));
        spec.image.iter_mut().for_each(|image| image.yield_to(&command, &env, None, None));
        if !command.is_empty() {
            spec.command =
                spec.image.iter().flat_map(|image| image.entrypoint.clone()).chain(command).collect();
            require_no_variable(&spec.command[0])?;
        }
        env.into_iter().for_each(|pair| spec.set_variable(pair));
        spec.cpu_features = cpu_features.or(spec.cpu_features.take());
        spec.pid_file = pid_file.or(spec.pid_file.take()).filter(|path| !path.is_empty());
        spec.stop_signal = stop_signal.map(|signal| signal.number() as u8).or(spec.stop_signal);
        spec.stdin = stdin.or(spec.stdin);
        let identity = &mut spec.identity;
        identity.hostname = hostname.or(identity.hostname.take()).filter(|name| !name.is_empty());
        identity.mac_address = mac_address.or(identity.mac_address);
        identity.sysctls.extend(sysctl);
        spec.disk = disk.or(spec.disk);
        spec.memory = memory.unwrap_or(spec.memory);
        spec.cpus = millicores.map(|millicores| millicores.div_ceil(1000)).or(spec.cpus);
        spec.forbids_patches |= no_patching;
        Ok(())
    }
}

/// The `--user` that gives a program its user, if it needs one. With an image, a bare number brings the account's groups.
pub fn user_option(program: &ProgramSpec) -> Option<String> {
    let user @ model::User { uid, gid } = program.user;
    match &program.image {
        image if user == image.as_ref().map(|it| it.user).unwrap_or_default() => None,
        Some(image) if !image.account.has_named_group => Some(uid.to_string()),
        _ => Some(format!("{uid}:{gid}")),
    }
}

/// A private blob store that lasts as long as the folder beside it.
pub fn scratch_blobs() -> Result<(BlobStore, ScratchFolder)> {
    let folder = ScratchFolder::new()?;
    Ok((BlobStore::open(folder.path())?, folder))
}

/// For where a program runs already. A stray word must not be taken for the command that is to replace it.
pub fn only_after_dashes(command: clap::Arg) -> clap::Arg {
    command.trailing_var_arg(false).last(true)
}

pub fn parse_path(text: &str) -> Result<String, &'static str> {
    if text.len() < 4096 { Ok(text.into()) } else { Err("a path can have at most 4095 bytes") }
}

fn parse_hostname(text: &str) -> Result<String, &'static str> {
    let is_fit =
        text.len() <= 64 && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
    is_fit
        .then(|| text.into())
        .ok_or("a host name has at most 64 letters, digits, dots, hyphens and underscores")
}

/// As a line of `sysctl.conf`.
fn parse_sysctl(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
    let name = name.trim().replace('/', ".");
    let value = Setting::parse(&name, value)?.text.replace('\t', " ");
    Ok((name, value))
}

fn parse_millicores(text: &str) -> Result<u32, &'static str> {
    let cores = text.parse::<f64>().ok().filter(|cores| (0.01..=4096.0).contains(cores));
    cores.map(|cores| (cores * 1000.0).round() as u32).ok_or("give a number of cores, such as 0.5 or 2")
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        program: ProgramOptions,
    }

    #[test]
    fn what_the_operator_has_named_outlasts_images_that_ask_for_the_same() {
        let (blobs, _folder) = scratch_blobs().unwrap();
        let image = |number: u32| {
            let defaults = model::ImageDefaults {
                arguments: vec![format!("serve{number}")],
                env: vec![format!("DATA={number}"), format!("OTHER={number}")],
                workdir: Some(format!("/{number}")),
                user: model::User { uid: number, gid: number },
                ..Default::default()
            };
            Some(OciImage { defaults, ..OciImage::default() })
        };
        let after_three_images = |options: &str| {
            let mut spec = ProgramSpec::default();
            for (line, number) in [(options, 1), ("update", 1), ("update", 2)] {
                Line::parse_from(line.split(' '))
                    .program
                    .apply_to(&mut spec, image(number), &mut Inputs::default(), &blobs)
                    .unwrap();
            }
            format!("{:?} {:?} {} {}", spec.command, spec.env, spec.workdir.unwrap(), spec.user.uid)
        };
        assert_eq!(after_three_images("run"), r#"["serve2"] ["DATA=2", "OTHER=2"] /2 2"#);
        assert_eq!(
            after_three_images("run -e DATA=1 -w /1 -u 1:1 serve1"),
            r#"["serve1"] ["DATA=1", "OTHER=2"] /1 1"#
        );

        let mut spec = ProgramSpec::default();
        image(1).unwrap().lay_under(&mut spec);
        spec.env.retain(|pair| pair != "DATA=1");
        for number in [2, 3] {
            image(number).unwrap().lay_under(&mut spec);
            assert_eq!(spec.env, [format!("OTHER={number}")], "a variable that was unset is back");
        }
    }
}
