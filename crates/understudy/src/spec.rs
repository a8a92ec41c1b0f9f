//! `understudy spec`

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use control::fleet::{Scope, Service};
use control::home::Home;
use image::BlobStore;
use model::{Check, HealthOptions, MachineIdentity, Origins, ProgramSpec, ServiceName, ServiceSpec};

use crate::operator::{print_json, with_cluster};
use crate::program::{DEFAULT_MEMORY, Inputs, scratch_blobs, user_option};
use crate::references::ReferenceKeys;
use crate::secrets::{Secrets, Wanted};
use crate::selector::Selector;
use crate::update::{fetch_listings, keep_unchanged_files, keep_unchanged_options};
use crate::{files_id, fleet_file};

/// Print a service's options, or those of all, as lines that `apply` reads
#[derive(clap::Args)]
#[command(after_help = "\
Applying the output changes nothing. Each variable's value is left out: `--env-ref` stands in its place, for this service in this cluster.
If the image or the copies are no longer on this machine as the service got them, `--files ID` stands in their place.

Example:
  understudy spec > fleet")]
pub struct Arguments {
    #[arg(conflicts_with = "selector")]
    name: Option<ServiceName>,
    #[command(flatten)]
    selector: Selector,
    /// Print the variables' values, which may be secret, so that the lines can also start new services
    #[arg(long)]
    show_env: bool,
    /// Print an array of objects, each with a service's name and the words of its line
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, Arguments { name, selector, show_env, json }: Arguments) -> Result<()> {
    let read = || {
        with_cluster(home, async |cluster| {
            let fleet = cluster.fleet(name.map_or(Scope::All, Scope::Service)).await?;
            let services = selector.services(&fleet)?;
            if let Some(name) = name {
                let missing = || format!("there is no service named {name}: `understudy status` lists them");
                fleet.service_named(name).with_context(missing)?;
            }
            Ok((cluster.specs(services).await?, fleet))
        })
    };
    // That thread may leave the registry's network.
    let (specs, fleet) = std::thread::scope(|scope| scope.spawn(read).join().expect("it does not panic"))?;
    let services = selector.services(&fleet)?;
    let ((blobs, _folder), mut inputs) = (scratch_blobs()?, Inputs::default());
    let rebuilt =
        Vec::from_iter(services.iter().map(|it| rebuild(it, &specs[&it.spec], &mut inputs, &blobs)));

    with_cluster(home, async |cluster| {
        let pairs = services
            .iter()
            .zip(&rebuilt)
            .filter_map(|(it, new)| Some((*it, &specs[&it.spec], new.as_ref()?)));
        fetch_listings(cluster, &fleet, pairs, &blobs).await;
        let keys = if show_env { None } else { Some(ReferenceKeys::of(cluster).await?) };
        let mut objects = Vec::new();
        let mut secrets = Secrets::new(cluster, &blobs);
        for (service, mut new) in services.iter().zip(rebuilt) {
            let held = &specs[&service.spec];
            if let Some(new) = &mut new
                && secrets
                    .lay(&Wanted::all(&held.program.secrets, &[]), Some((&fleet, service, held)), new)
                    .await
                    .is_ok()
                && keep_unchanged_files(cluster, &fleet, service, held, new, &blobs).await.is_ok()
            {
                (new.program.tree, new.program.files_at_start) =
                    (held.program.tree, held.program.files_at_start);
                new.overrides.clone_from(&held.overrides);
                keep_unchanged_options(held, new);
            }
            let files = match new.as_ref() == Some(held) {
                true => Files::Origins,
                false => {
                    let id = files_id::lasting(cluster, (&fleet, service), &held.program, &blobs).await;
                    Files::Id(id.unwrap_or_else(|_| files_id::exact(&held.program)))
                }
            };
            let words = words(service, held, files, keys.as_ref());
            if json {
                objects.push(serde_json::json!({"name": service.name, "words": words}));
            } else {
                say!("{}", fleet_file::line_of(&words)?);
            }
        }
        if json { print_json(&objects) } else { Ok(()) }
    })
}

/// What `apply` would make of a line that names the origins of the service's files.
fn rebuild(
    service: &Service,
    spec: &ServiceSpec,
    inputs: &mut Inputs,
    blobs: &BlobStore,
) -> Option<ServiceSpec> {
    // A pipe has been read already.
    let is_stream =
        |name: &&Path| name.starts_with("/dev/fd") || name.exists() && !name.is_file() && !name.is_dir();
    if spec.program.origins.image.as_ref().map(Path::new).filter(is_stream).is_some() {
        return None;
    }
    fleet_file::parse_words(words(service, spec, Files::Origins, None))
        .ok()?
        .service
        .to_spec(inputs, blobs)
        .ok()
}

/// What would follow `understudy run`. Each field is named, so that a new one can't be forgotten. With `keys`, it has
/// references in the place of variables' values.
fn words(service: &Service, spec: &ServiceSpec, files: Files, keys: Option<&ReferenceKeys>) -> Vec<String> {
    let ServiceSpec {
        program,
        epoch,
        durability,
        replicas,
        restart,
        millicores,
        connect_to,
        overrides: _,
        health,
        on_unhealthy,
        labels,
        is_job,
        named_paths,
        archive,
        standby,
        stop_command,
        reload,
        reload_paths,
        grace,
    } = spec;
    let HealthOptions { check, interval, timeout, retries, start_period } = health;
    let mut line = Line(vec![service.name.to_string()]);
    line.add("address", [service.address]);
    line.add("label", labels.pairs());
    line.add("epoch", epoch.map(length));
    line.add("durability", unusual(*durability));
    line.add("replicas", unusual(*replicas).map(|it| it as usize));
    line.add("restart", unusual(*restart));
    line.0.extend(is_job.then(|| "--job".to_owned()));
    line.add("reserve", unusual(service.reserve).map(size));
    line.add("cpus", millicores.map(|it| f64::from(it) / 1000.0));
    line.add("archive", archive.map(length));
    line.add("standby", standby);
    line.add("connect-to", connect_to);
    line.add(if matches!(check, Some(Check::Shell(_))) { "health-cmd" } else { "health" }, check);
    line.add("health-interval", interval.map(length));
    line.add("health-timeout", timeout.map(length));
    line.add("health-retries", retries);
    line.add("health-start-period", start_period.map(length));
    line.add("on-unhealthy", unusual(*on_unhealthy));
    line.add("stop-cmd", stop_command);
    line.add("grace", grace.map(length));
    line.add("reload", reload);
    line.add("reload-path", reload_paths);
    line.add("release", &named_paths.release);
    line.add("keep", &named_paths.keep);
    line.add_program(program, files, keys.map(|keys| (keys, service.name)));
    line.0
}

/// How a line names the image and the copies.
enum Files {
    Origins,
    Id(Option<String>),
}

struct Line(Vec<String>);

impl Line {
    fn add(&mut self, option: &str, values: impl IntoIterator<Item = impl ToString>) {
        for value in values.into_iter().map(|value| value.to_string()) {
            match value.starts_with('-') {
                true => self.0.push(format!("--{option}={value}")),
                false => self.0.extend([format!("--{option}"), value]),
            }
        }
    }

    /// What the image asks for is left to it, so that the line can be given a newer one.
    fn add_program(
        &mut self,
        program: &ProgramSpec,
        files: Files,
        keys: Option<(&ReferenceKeys, ServiceName)>,
    ) {
        let ProgramSpec {
            command,
            env,
            workdir,
            image,
            memory,
            disk,
            cpu_features,
            forbids_patches,
            stop_signal,
            pid_file,
            stdin,
            identity: MachineIdentity { hostname, mac_address, sysctls },
            origins: Origins { image: image_name, copies, keeps_owners },
            is_staged,
            secrets,
            files_at_start: _,
            user: _,
            copies: _,
            hard_links: _,
            listing: _,
            whole_base: _,
            tree: _,
            cpus: _,
        } = program;
        let image = image.clone().unwrap_or_default();
        self.add("memory", Some(*memory).filter(|it| *it != DEFAULT_MEMORY).map(size));
        self.add("disk", disk.map(size));
        self.add("cpu-features", cpu_features.as_ref().map(|names| names.join(",")));
        self.0.extend(forbids_patches.then(|| "--no-patching".to_owned()));
        self.0.extend(is_staged.then(|| "--staged".to_owned()));
        self.add("stop-signal", stop_signal);
        self.add("pid-file", pid_file);
        self.add("stdin", stdin);
        self.add("hostname", hostname);
        self.add("mac-address", mac_address);
        self.add("sysctl", sysctls.iter().map(|(key, value)| format!("{key}={value}")));
        if let Files::Id(id) = files {
            self.add("files", id);
        } else {
            self.add("image", image_name);
            self.add("copy", copies);
            self.0.extend(keeps_owners.then(|| "--keep-owners".to_owned()));
        }
        self.add("secret", secrets.iter().map(|it| format!("{}:{}", it.name, it.path_as_named())));
        self.add("user", user_option(program));
        self.add("workdir", workdir.as_ref().filter(|_| *workdir != image.workdir));
        let variables = env.iter().filter(|pair| !image.env.contains(pair));
        match keys {
            Some((keys, service)) => self.add("env-ref", variables.map(|pair| keys.refer_to(service, pair))),
            None => self.add("env", variables),
        }
        let arguments = command.strip_prefix(&image.entrypoint[..]).unwrap_or(command);
        if arguments != image.arguments {
            self.0.extend(["--".to_owned()].iter().chain(arguments).cloned());
        }
    }
}

fn unusual<T: Default + PartialEq>(value: T) -> Option<T> {
    Some(value).filter(|value| *value != T::default())
}

fn length(duration: Duration) -> String {
    humantime::format_duration(duration).to_string().replace(' ', "")
}

/// Exactly.
fn size(bytes: u64) -> String {
    let whole =
        [(30, "G"), (20, "M"), (10, "K")].into_iter().find(|(shift, _)| bytes.is_multiple_of(1 << shift));
    whole.map_or(bytes.to_string(), |(shift, unit)| format!("{}{unit}", bytes >> shift))
}
