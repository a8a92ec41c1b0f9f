//! What `docker login` has saved, in its settings or with a credential helper.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use oci_client::secrets::RegistryAuth;
use serde::Deserialize;

/// The name under which helpers keep the login to Docker's own registry.
const HUB: &str = "https://index.docker.io/v1/";

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Settings {
    auths: BTreeMap<String, Saved>,
    cred_helpers: BTreeMap<String, String>,
    creds_store: String,
}

#[derive(Deserialize)]
struct Saved {
    auth: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Answer {
    username: String,
    secret: String,
}

pub(super) fn find(registry: &str) -> Result<RegistryAuth> {
    let folder = std::env::var_os("DOCKER_CONFIG").map(PathBuf::from);
    let file =
        folder.or_else(|| Some(std::env::home_dir()?.join(".docker"))).map(|it| it.join("config.json"));
    let Some((Ok(json), file)) = file.map(|file| (std::fs::read(&file), file)) else {
        return Ok(RegistryAuth::Anonymous);
    };
    let damaged = || format!("{} is damaged", file.display());
    let settings: Settings = serde_json::from_slice(&json).with_context(damaged)?;
    let is_ours = |key: &str| {
        let host = key.split_once("://").map_or(key, |(_, rest)| rest);
        host.trim_start_matches("index.").split('/').next() == Some(registry)
    };
    let saved = || {
        let Some(pair) =
            settings.auths.iter().find_map(|(key, it)| it.auth.as_ref().filter(|_| is_ours(key)))
        else {
            return Ok(None);
        };
        let pair = String::from_utf8(base64::engine::general_purpose::STANDARD.decode(pair)?)?;
        anyhow::Ok(
            pair.split_once(':').map(|(name, password)| RegistryAuth::Basic(name.into(), password.into())),
        )
    };
    let own_helper = settings.cred_helpers.iter().find_map(|(key, helper)| is_ours(key).then_some(helper));
    let helped = match own_helper.unwrap_or(&settings.creds_store).as_str() {
        "" => Ok(None),
        helper => ask(helper, if is_ours(HUB) { HUB } else { registry })
            .with_context(|| format!("the credential helper docker-credential-{helper} has failed")),
    };
    match (helped, saved().with_context(damaged)) {
        (Ok(Some(login)), _) | (_, Ok(Some(login))) => Ok(login),
        (helped, saved) => helped.and(saved).map(|_| RegistryAuth::Anonymous),
    }
}

fn ask(helper: &str, server: &str) -> Result<Option<RegistryAuth>> {
    let mut command = Command::new(format!("docker-credential-{helper}"));
    let mut child = command.arg("get").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    // A helper that knows only one login need not read the question.
    let _ = child.stdin.take().map(|mut question| question.write_all(server.as_bytes()));
    let output = child.wait_with_output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    if !output.status.success() {
        ensure!(text.contains("credentials not found"), "{} ({})", text.trim(), output.status);
        return Ok(None);
    }
    let Answer { username, secret } = serde_json::from_str(&text).ok().context("its answer is no login")?;
    Ok((!secret.is_empty()).then_some(RegistryAuth::Basic(username, secret)))
}
