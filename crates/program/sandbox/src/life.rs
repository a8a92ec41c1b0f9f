//! Starting a sandbox, restoring one, and ending it.

use std::io;
use std::net::Ipv4Addr;

use image::{BlobStore, Image};
use kernel::{Host as _, Kernel, Launch};
use model::ProgramSpec;
use platform::Platform;
use state::Format;

use crate::host::{Host, Records};
use crate::run::Announced;
use crate::{Error, NotStarted, Sandbox};

const DEFAULT_PATH: &str = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// What a sandbox needs besides its image.
#[derive(Clone, Debug)]
pub struct Setup {
    pub program: ProgramSpec,
    /// Holds every blob that the spec and the image name.
    pub blobs: BlobStore,
    pub hostname: String,
    pub address: Ipv4Addr,
    /// The largest IP packet that the program may send.
    pub mtu: u16,
}

/// What a program starts with, each as `KEY=VALUE`.
pub fn environment(program: &ProgramSpec) -> impl Iterator<Item = &str> {
    let default_path = (!program.env.iter().any(|pair| pair.starts_with("PATH="))).then_some(DEFAULT_PATH);
    default_path.into_iter().chain(program.env.iter().map(String::as_str))
}

impl Setup {
    fn launch(&self) -> Launch {
        let ProgramSpec { command, workdir, user, .. } = &self.program;
        let bytes = |text: &str| text.as_bytes().to_vec();
        Launch {
            command: command.iter().map(|word| bytes(word)).collect(),
            environment: environment(&self.program).map(bytes).collect(),
            workdir: bytes(workdir.as_deref().unwrap_or("/")),
            hostname: self.hostname.clone(),
            address: self.address,
            mtu: self.mtu,
            uid: user.uid,
            gid: user.gid,
        }
    }
}

impl Sandbox {
    /// Whether a program has been started in the image.
    pub fn can_restore(image: &Image) -> bool {
        Format::is_stamped(image)
    }

    pub fn start(setup: Setup, image: Image) -> Result<Self, NotStarted> {
        let records = Records::for_launch(&setup);
        let mut host = match Platform::new(records.processor.features) {
            Ok(platform) => Host::new(&setup, image, records, platform),
            Err(error) => return Err(NotStarted { error: error.into(), image: Box::new(image) }),
        };
        let kernel = Kernel::start(&mut host, &setup.launch());
        match host.check().and(kernel.map_err(Error::from)) {
            Ok(kernel) => {
                Format::oldest().stamp(&mut host.image);
                Ok(Self::new(setup, kernel, host, Format::oldest()))
            }
            Err(error) => Err(NotStarted { error, image: Box::new(host.image) }),
        }
    }

    /// Goes on from the image's last epoch, and sends again whatever peers may have missed.
    pub fn restore(setup: Setup, image: Image) -> Result<Self, NotStarted> {
        Self::restore_on(None, setup, image)
    }

    /// Destroys the program's processes and kernel, and restores the image that `exchange` gives for
    /// the old one. It is quicker than starting afresh, since the empty template process is kept.
    pub fn replace_image(
        mut self,
        exchange: impl FnOnce(Image) -> Result<Image, image::Error>,
    ) -> Result<Self, Error> {
        self.host.clear_platform()?;
        drop(self.kernel);
        Ok(Self::restore_on(Some(self.host.platform), self.setup, exchange(self.host.image)?)?)
    }

    /// Ends the program's processes.
    pub fn into_image(self) -> Image {
        self.host.image
    }

    /// Limits change at once, and the command at the next `restart`. Other files need a rebase first.
    pub fn reconfigure(&mut self, setup: Setup) {
        self.host.machine.memory_limit = setup.program.memory;
        self.host.machine.disk_limit = setup.program.disk_limit();
        self.host.base.replace_files(&setup.program);
        self.setup = setup;
    }

    /// Starts the program again after it has exited, with the files that it left.
    pub fn restart(&mut self) -> Result<(), Error> {
        self.host.read_clock();
        let launched = self.kernel.restart(&mut self.host, &self.setup.launch());
        self.host.check()?;
        launched?;
        self.exit_is_cut = false;
        Ok(())
    }

    fn restore_on(platform: Option<Platform>, setup: Setup, image: Image) -> Result<Self, NotStarted> {
        let load = || -> Result<_, Error> {
            let format = Format::of(&image)?;
            let (records, kernel) =
                format.read(&image, |saved| (Records::for_restore(saved), Kernel::restore(saved)));
            let records = records?;
            if let Some(blob) = image.blobs().find(|&blob| !setup.blobs.contains(blob)) {
                return Err(Error::Blob(blob, io::ErrorKind::NotFound.into()));
            }
            let platform = platform.map_or_else(|| Platform::new(records.processor.features), Ok)?;
            Ok((kernel?, records, platform, format))
        };
        match load() {
            Ok((mut kernel, records, platform, format)) => {
                kernel.forgive_pages(image.touched_bytes());
                let host = Host::new(&setup, image, records, platform);
                kernel.resume_after_takeover(host.now());
                Ok(Self::new(setup, kernel, host, format))
            }
            Err(error) => Err(NotStarted { error, image: Box::new(image) }),
        }
    }

    fn new(setup: Setup, kernel: Kernel, mut host: Host, format: Format) -> Self {
        host.page_limit = kernel.page_limit(host.machine.memory_limit);
        Self {
            left_at: host.now(),
            punctual_until: host.now(),
            shortfalls: 0,
            setup,
            kernel,
            host,
            format,
            is_paused: false,
            is_cutting: false,
            is_stepping: false,
            was_busy: false,
            announced: Announced::default(),
            dirty_mark: u64::MAX,
            exit_is_cut: false,
            scrub: Default::default(),
        }
    }
}
