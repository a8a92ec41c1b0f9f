//! What a service runs, and how it is protected.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::ContentHash;

/// Unless the service has `--archive`.
const KEPT_AT_A_STANDBY: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServiceSpec {
    pub program: ProgramSpec,
    /// A fixed length for epochs. Without one, the primary chooses.
    pub epoch: Option<Duration>,
    pub durability: Durability,
    #[serde(default, skip_serializing_if = "crate::Replicas::is_usual")]
    pub replicas: crate::Replicas,
    pub restart: RestartPolicy,
    /// The most CPU time that the program may use, in thousandths of a core.
    pub millicores: Option<u32>,
    /// Where it may connect to. With none named, anywhere but to the cluster's own daemons.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub connect_to: Vec<crate::Destination>,
    /// For the update that brought the program's files.
    #[serde(default, skip_serializing_if = "is_default")]
    pub overrides: crate::Overrides,
    #[serde(default, skip_serializing_if = "crate::HealthOptions::is_unset")]
    pub health: crate::HealthOptions,
    #[serde(default, skip_serializing_if = "is_default")]
    pub on_unhealthy: OnUnhealthy,
    #[serde(default, skip_serializing_if = "crate::Labels::is_empty")]
    pub labels: crate::Labels,
    /// Whether its program is meant to finish, so that an exit with 0 is success.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_job: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub named_paths: crate::NamedPaths,
    /// How much of its history archives keep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<Duration>,
    /// The other cluster whose archive keeps a copy, to take it over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub standby: Option<crate::SiteName>,
    /// A line of shell, which the stop signal waits for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_command: Option<String>,
    /// The number of the signal by which a running program is told of new files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reload: Option<u8>,
    /// Beside its secrets, only these and what is beneath them change under a running program.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub reload_paths: BTreeSet<String>,
    /// How long its program has to end, unless a command says otherwise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grace: Option<Duration>,
}

/// A field that is left out of JSON leaves the digests of older specs as they were.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl ServiceSpec {
    /// Its limits and policies, without any text, in which a secret could be.
    pub fn outline(&self) -> Self {
        let &Self { epoch, durability, replicas, restart, millicores, on_unhealthy, .. } = self;
        let ProgramSpec { user, memory, disk, .. } = self.program;
        let program = ProgramSpec { user, memory, disk, ..ProgramSpec::default() };
        Self { program, epoch, durability, replicas, restart, millicores, on_unhealthy, ..Self::default() }
    }

    /// One of its options that release 0.4 doesn't know, and would drop.
    pub fn option_of_protocol_8(&self) -> Option<&'static str> {
        let options = [
            ("--reload-path", !self.reload_paths.is_empty()),
            ("--grace", self.grace.is_some()),
            ("--secret behind a link", self.program.secrets.iter().any(|it| it.named_path.is_some())),
        ];
        options.into_iter().find_map(|(name, is_set)| is_set.then_some(name))
    }

    /// Whether the archive of that standby, or else the cluster's own, may take its points.
    pub fn is_given_to(&self, site: Option<crate::SiteName>) -> bool {
        site.map_or(self.archive.is_some(), |site| self.standby == Some(site))
    }

    /// How much of its history is kept by whoever takes its points, if anyone may.
    pub fn history_kept(&self) -> Option<Duration> {
        self.archive.or(self.standby.map(|_| KEPT_AT_A_STANDBY))
    }

    /// Whether it asks for something of which an earlier state version has no record.
    pub fn needs_state_4(&self) -> bool {
        self.stop_command.is_some() || self.program.is_staged || self.standby.is_some()
    }

    /// For the update that brings the program's files.
    pub fn file_rules(&self) -> crate::FileRules {
        crate::FileRules::new(&self.saved_paths(), &self.overrides)
    }

    /// A path that may change under the running program counts as the release's.
    pub fn saved_paths(&self) -> crate::NamedPaths {
        let mut named = self.named_paths.clone();
        named
            .release
            .extend(self.program.secrets.iter().map(|it| &it.path).chain(&self.reload_paths).cloned());
        named
    }

    /// An undo changes the same paths as its update did, and must leave the same ones.
    pub fn take_paths_of(&mut self, update: &Self) {
        self.named_paths.clone_from(&update.named_paths);
        self.reload_paths.clone_from(&update.reload_paths);
    }

    /// The operator's options, and with no check among them, the image's too.
    pub fn health_in_force(&self) -> crate::HealthOptions {
        match &self.program.image {
            Some(image) if self.health.check.is_none() => self.health.clone().or(&image.health),
            _ => self.health.clone(),
        }
    }

    /// Whether a running program can go from one to the other with no restart.
    pub fn same_program(&self, other: &Self) -> bool {
        let (one, other) = (&self.program, &other.program);
        (&one.command, one.variables(), &one.workdir, one.user, one.files_for_restarts(), one.forbids_patches)
            == (
                &other.command,
                other.variables(),
                &other.workdir,
                other.user,
                other.files_for_restarts(),
                other.forbids_patches,
            )
            && one.stdin == other.stdin
            && (&one.identity, one.is_staged) == (&other.identity, other.is_staged)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProgramSpec {
    pub command: Vec<String>,
    /// Each is `KEY=VALUE`.
    pub env: Vec<String>,
    pub workdir: Option<String>,
    pub user: User,
    /// Laid over the base, in order. The contents of files travel separately, as blobs.
    pub copies: Vec<CopiedFile>,
    /// The paths of each file of the image that has several.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hard_links: Vec<Vec<String>>,
    /// The blob that holds `copies` and `hard_links`, which are left out of a spec that is sent or saved.
    pub listing: Option<ContentHash>,
    /// Whether `copies` is the whole file system (an image), and the machine's folders are out of sight.
    pub whole_base: bool,
    /// The manifest of the system files that an update has brought. Without one, it sees those that it began with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tree: Option<ContentHash>,
    /// What the image itself asks for. A setting that is the same here and in the other fields is the image's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub image: Option<ImageDefaults>,
    /// The limit on pages touched, in bytes.
    pub memory: u64,
    /// The limit on what its files take, in bytes, if it is not the usual one.
    #[serde(default)]
    pub disk: Option<u64>,
    /// The only processor features that the program may see, so that it can move between unlike
    /// machines. Without a list, it sees all of the machine that launches it.
    pub cpu_features: Option<Vec<String>>,
    /// How many of its threads may run at once.
    #[serde(default)]
    pub cpus: Option<u32>,
    /// Whether every system call must trap, so that the program's code stays exactly as it is.
    #[serde(default)]
    pub forbids_patches: bool,
    /// The number of the signal that asks it to stop, if the operator has named one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_signal: Option<u8>,
    /// Where it writes the id of its main process.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid_file: Option<String>,
    /// Unless the operator has said, a service keeps what it last had, and a new one gets [`Stdin::Null`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stdin: Option<Stdin>,
    #[serde(default, skip_serializing_if = "crate::MachineIdentity::is_usual")]
    pub identity: crate::MachineIdentity,
    #[serde(default, skip_serializing_if = "is_default")]
    pub origins: Origins,
    /// It gets its files, and takes commands beside it, but is not run.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_staged: bool,
    /// Their contents are among the `copies`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub secrets: Vec<SecretFile>,
    /// Stands for `listing` where a restart is decided. An update whose files can come with no restart passes it on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files_at_start: Option<ContentHash>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SecretFile {
    pub name: String,
    /// Absolute, and with no link in it.
    pub path: String,
    /// The path as the operator has named it, if that has a link in it. Each update follows it anew.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_path: Option<String>,
    pub version: SecretVersion,
}

impl SecretFile {
    pub fn path_as_named(&self) -> &str {
        self.named_path.as_ref().unwrap_or(&self.path)
    }
}

/// It tells nothing of the contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretVersion {
    /// In milliseconds since 1970.
    pub time: u64,
    /// Random, and never printed.
    pub salt: u64,
}

/// Where a program's files came from, on its operator's machine. Only `understudy spec` has a use for it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origins {
    pub image: Option<String>,
    /// Each is `HOST_PATH:GUEST_PATH`.
    pub copies: Vec<String>,
    pub keeps_owners: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ImageDefaults {
    /// The digest of its configuration, which other tools call its id.
    pub id: String,
    pub entrypoint: Vec<String>,
    pub arguments: Vec<String>,
    pub env: Vec<String>,
    pub workdir: Option<String>,
    pub user: User,
    /// That of the program's user, whoever has named it.
    #[serde(default, skip_serializing_if = "Account::is_unknown")]
    pub account: Account,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub volumes: Vec<String>,
    /// They are made at each start, as its volumes are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fifos: Vec<Fifo>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_signal: Option<u8>,
    #[serde(default, skip_serializing_if = "crate::HealthOptions::is_unset")]
    pub health: crate::HealthOptions,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fifo {
    pub path: String,
    pub mode: u32,
    pub owner: User,
}

impl ImageDefaults {
    /// Forgets what the operator has asked for too, so that another image leaves it.
    pub fn yield_to(
        &mut self,
        arguments: &[String],
        env: &[String],
        workdir: Option<&str>,
        user: Option<User>,
    ) {
        if arguments == self.arguments {
            self.arguments.clear();
        }
        self.env.retain(|pair| !env.contains(pair));
        self.workdir.take_if(|own| workdir == Some(own));
        if user == Some(self.user) {
            // No user has these numbers.
            self.user = User { uid: u32::MAX, gid: u32::MAX };
        }
    }
}

/// Who the program is inside its sandbox: root, unless its image says otherwise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub uid: u32,
    pub gid: u32,
}

/// What an image's `/etc/passwd` and `/etc/group` add to a [`User`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub home: Option<String>,
    /// The supplementary ones, in order.
    pub groups: Vec<u32>,
    /// Whether a group was named with the user, who then has no others.
    #[serde(default)]
    pub has_named_group: bool,
}

impl Account {
    pub fn home_variable(&self) -> Option<String> {
        self.home.as_ref().map(|home| format!("HOME={home}"))
    }

    fn is_unknown(&self) -> bool {
        *self == Self::default()
    }
}

impl ProgramSpec {
    /// The environment, whose order means nothing.
    pub fn variables(&self) -> BTreeMap<&str, &str> {
        self.env.iter().map(|pair| pair.split_once('=').unwrap_or((pair, ""))).collect()
    }

    /// Only a program with an image has one.
    pub fn account(&self) -> Account {
        self.image.as_ref().map(|image| image.account.clone()).unwrap_or_default()
    }

    /// What the program starts with, each as `KEY=VALUE`.
    pub fn environment(&self) -> Vec<String> {
        const DEFAULT_PATH: &str = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";
        let defaults = [DEFAULT_PATH.to_owned()].into_iter().chain(self.account().home_variable());
        let is_set = |pair: &str| self.env.iter().any(|own| own.split('=').next() == pair.split('=').next());
        defaults.filter(|pair| !is_set(pair)).chain(self.env.iter().cloned()).collect()
    }

    pub fn set_user(&mut self, (user, account): (User, Account)) {
        self.user = user;
        if let Some(image) = &mut self.image {
            image.account = account;
        }
    }

    pub fn set_variable(&mut self, pair: String) {
        match self.env.iter_mut().find(|old| old.split('=').next() == pair.split('=').next()) {
            Some(old) => *old = pair,
            None => self.env.push(pair),
        }
    }

    /// The operator's, or else the image's, or else `SIGTERM`.
    pub fn signal_to_stop(&self) -> u8 {
        const SIGTERM: u8 = 15;
        self.stop_signal.or_else(|| self.image.as_ref()?.stop_signal).unwrap_or(SIGTERM)
    }

    /// Two specs have the same base if this is the same.
    pub fn files(&self) -> [Option<ContentHash>; 2] {
        [self.listing, self.tree]
    }

    /// A running program goes on from one spec to another only if this is the same.
    pub fn files_for_restarts(&self) -> (ContentHash, Option<ContentHash>) {
        (self.files_at_start.or(self.listing).unwrap_or(ContentHash([0; 32])), self.tree)
    }

    /// The feature of a node whose Linux runs 32-bit programs. No program sees it.
    pub const I386_FEATURE: &str = "ia32";

    /// Without that feature a service may move to any node, so it may run such programs on none.
    pub fn may_be_i386(&self) -> bool {
        self.cpu_features.as_ref().is_none_or(|names| names.iter().any(|name| name == Self::I386_FEATURE))
    }

    pub fn disk_limit(&self) -> u64 {
        self.disk.unwrap_or(16 << 30)
    }

    /// Only a node that has a tree's files may have its manifest, so no command uploads that like the others.
    pub fn blobs_and_tree(&self) -> impl Iterator<Item = ContentHash> + '_ {
        self.blobs().chain(self.tree)
    }

    /// The blobs that a node must hold before it can start the program.
    pub fn blobs(&self) -> impl Iterator<Item = ContentHash> + '_ {
        self.listing.into_iter().chain(self.copies.iter().filter_map(|file| match file.content {
            CopiedContent::File { hash, .. } => Some(hash),
            CopiedContent::Directory | CopiedContent::Symlink { .. } => None,
        }))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopiedFile {
    /// Absolute, as the program sees it.
    pub path: String,
    /// Permission bits.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    /// Nanoseconds since 1970.
    pub modified: i64,
    pub content: CopiedContent,
    /// Another image takes the place of these, and leaves the operator's own copies.
    pub is_from_image: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopiedContent {
    Directory,
    File { hash: ContentHash, size: u64 },
    Symlink { target: String },
}

/// Declares an enum whose values are spelled the same on the command line and in JSON.
macro_rules! choices {
    ($(#[$meta:meta])* pub enum $name:ident { $($(#[$doc:meta])* $variant:ident = $word:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub enum $name {
            $($(#[$doc])* #[serde(rename = $word)] $variant,)*
        }

        impl FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                match text {
                    $($word => Ok(Self::$variant),)*
                    _ => Err(format!("{text:?} is not one of: {}", [$($word),*].join(", "))),
                }
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
                out.pad(match self {
                    $(Self::$variant => $word,)*
                })
            }
        }
    };
}

choices! {
    /// Where an epoch must be before its output is released.
    pub enum Durability {
        /// In two machines' memory, or on two disks if the output follows an `fsync`.
        Memory = "memory",
        /// On two machines' disks.
        #[default]
        Disk = "disk",
    }
}

choices! {
    /// A program's standard input.
    pub enum Stdin {
        /// `/dev/null`, which ends at once.
        #[default]
        Null = "null",
        /// A pipe, to which nobody writes in a service.
        Open = "open",
    }
}

choices! {
    /// What happens when the program is found unhealthy.
    pub enum OnUnhealthy {
        #[default]
        Report = "report",
        Restart = "restart",
    }
}

choices! {
    /// What happens when the program ends by itself.
    pub enum RestartPolicy {
        #[default]
        Never = "never",
        OnFailure = "on-failure",
        Always = "always",
    }
}
