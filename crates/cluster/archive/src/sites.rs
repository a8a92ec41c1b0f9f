//! The other clusters for which this archive is the standby. Each has a folder like the archive's own, and a key there.
//!
//! ```text
//! sites/SITE/access       how to reach that cluster, and the credentials that it has issued: sealed, as points are
//! sites/SITE/titles       what has been taken over: see `titles`
//! sites/SITE/histories/   and the rest of an archive's folder
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, anyhow, bail, ensure};
use control::client::Cluster;
use control::home::{ClusterConfig, ClusterId, Home};
use control::sites::{Followed, Kept, RENEWAL_FILE};
use control::time::Time;
use control::tokens::{Files, Token};
use model::{ServiceName, SiteName};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use vault::{Key, SealedFiles};
use wire::{Credentials, Identity, Role};

use crate::duties::{self, To};
use crate::keeper::Keepers;
use crate::shared::{Shared, lock};
use crate::titles::Titles;

const SITES: &str = "sites";
const ACCESS: &str = "access";
/// A site's folder has this name while it is being deleted.
const REMOVED: &str = "_removed";

pub struct Sites {
    own: Arc<Shared>,
    own_id: ClusterId,
    home: Home,
    key: Option<Key>,
    address: SocketAddr,
    /// With what is wrong with those that can't be opened. The others don't depend on them.
    all: Mutex<BTreeMap<SiteName, Result<Arc<Site>, String>>>,
    changing: tokio::sync::Mutex<()>,
}

pub struct Site {
    pub shared: Arc<Shared>,
    pub keepers: Keepers,
    pub titles: Titles,
    following: Mutex<Following>,
}

#[derive(Default)]
struct Following {
    cluster: Option<ClusterId>,
    expires: Option<Time>,
    /// What that cluster calls this one.
    holder: Option<Identity>,
    tasks: JoinSet<()>,
}

impl Following {
    /// Unless that name has been revoked, which ends the task.
    fn holder(&mut self) -> Option<Identity> {
        self.tasks.try_join_next();
        self.holder.filter(|_| !self.tasks.is_empty())
    }
}

#[derive(Serialize, Deserialize)]
struct Access {
    id: ClusterId,
    config: ClusterConfig,
    /// The authority, the certificate and the key.
    pems: [String; 3],
}

impl Access {
    fn of(files: &Files) -> Result<Self> {
        let (config, credentials) = Home::in_files(files)?;
        ensure!(credentials.identity().role() == Role::Site, "that token is not from `understudy site add`");
        let pems = [credentials.authority_pem(), credentials.certificate_pem(), credentials.key_pem()];
        Ok(Self { id: ClusterId::of(&credentials), config, pems: pems.map(str::to_owned) })
    }

    fn load(files: &SealedFiles) -> Result<Self> {
        let piece =
            files.read(files.path().join(ACCESS))?.next().context("its credentials are missing")??;
        Ok(serde_json::from_slice(&piece)?)
    }

    fn save(&self, files: &SealedFiles) -> Result<()> {
        let mut file = files.create()?;
        file.push(&serde_json::to_vec(self)?)?;
        file.name(&files.path().join(ACCESS))
    }
}

impl Sites {
    /// Goes on following those that were added before.
    pub fn open(own: Arc<Shared>, home: &Home, key: Option<Key>, address: SocketAddr) -> Result<Self> {
        let (own_id, home) = (own.cluster()?.id(), home.clone());
        let sites = Self { own, own_id, home, key, address, all: Mutex::default(), changing: ().into() };
        sites.delete_removed()?;
        for name in vault::names_in(&sites.folder(), |name| name.parse::<SiteName>().ok())? {
            let site = sites.open_site(name).map_err(|error| format!("{error:#}"));
            match &site {
                Ok(site) => sites.follow(name, site),
                Err(why) => tracing::error!(site = %name, "{why}"),
            }
            lock(&sites.all).insert(name, site);
        }
        Ok(sites)
    }

    pub fn get(&self, name: SiteName) -> Result<Arc<Site>> {
        let site = lock(&self.all).get(&name).cloned();
        site.with_context(|| format!("this archive keeps no copies of {name}"))?.map_err(anyhow::Error::msg)
    }

    pub fn describe(&self) -> BTreeMap<SiteName, Followed> {
        let describe = |site: Result<Arc<Site>, String>| match site {
            Err(why) => Followed { trouble: Some(why), ..Followed::default() },
            Ok(site) => {
                let (heard, trouble) = site.shared.contact();
                let (copies, taken) = (site.keepers.count_open(), site.titles.report().taken);
                let Following { cluster, expires, .. } = *lock(&site.following);
                Followed {
                    cluster,
                    expires,
                    heard,
                    trouble,
                    copies,
                    taken,
                    generation: site.titles.generation(),
                    titles: site.marked(),
                }
            }
        };
        let all = lock(&self.all).clone();
        all.into_iter().map(|(name, site)| (name, describe(site))).collect()
    }

    pub fn kept(&self) -> BTreeMap<SiteName, Kept> {
        let all = lock(&self.all).clone();
        all.into_iter().map(|(name, site)| (name, site.map(|it| it.kept()).unwrap_or_default())).collect()
    }

    /// Saves that copies have gone live, though their commands may have ended before they could tell.
    pub fn finish(&self, copies: &[(SiteName, ServiceName, Time)]) -> Result<()> {
        copies.iter().try_for_each(|&(site, name, time)| {
            let site = self.get(site)?;
            let history = site.keepers.history(name);
            let is_last = history.timeline().choose(None).is_some_and(|it| it.time == time);
            if is_last { site.finish(name, &history) } else { Ok(()) }
        })
    }

    /// Or renews the credentials for one that is there. It waits for the disk, as [`Self::remove`] does.
    pub async fn add(&self, name: SiteName, token: Token) -> Result<()> {
        ensure!(token.holder.role() == Role::Site, "that token is not from `understudy site add`");
        let _turn = self.changing.lock().await;
        let is_known = lock(&self.all).contains_key(&name);
        let known = is_known.then(|| self.get(name)).transpose()?;
        // Under another name it would hear that no service has it as its standby, and end all copies.
        let holder = known.as_ref().and_then(|site| lock(&site.following).holder());
        if let Some(holder) = holder.filter(|it| *it != token.holder) {
            bail!(
                "{name} calls this cluster {0}, and that token is for {1}: get one there with `understudy site add {0}`",
                holder.name(),
                token.holder.name()
            );
        }
        let files = token.fetch().await?;
        let access = Access::of(&files)?;
        ensure!(access.id != self.own_id, "that token is this cluster's own: use it at the other site");
        // Two sets of marks would give its nodes two answers.
        let twin =
            self.describe().into_iter().find(|(other, it)| *other != name && it.cluster == Some(access.id));
        if let Some((twin, _)) = twin {
            bail!("that cluster is called {twin} here: give that name, with another token");
        }
        let site = match known {
            Some(site) => {
                let other = lock(&site.following).cluster.filter(|id| *id != access.id);
                ensure!(
                    other.is_none(),
                    "{name} is another cluster here: choose another name, or first run `understudy site rm {name}`"
                );
                site
            }
            None => {
                ensure!(
                    !files.contains_key(RENEWAL_FILE),
                    "{0} has joined that cluster before, and this archive doesn't know what it has taken over. Add the \
                     standby there under a new name",
                    token.holder
                );
                self.create_site(name)?
            }
        };
        lock(&self.all).insert(name, Ok(site.clone()));
        access.save(&site.shared.files)?;
        self.follow(name, &site);
        Ok(())
    }

    pub async fn remove(&self, name: SiteName) -> Result<()> {
        let _turn = self.changing.lock().await;
        let Some(site) = lock(&self.all).get(&name).cloned() else { return Ok(()) };
        if let Ok(site) = site {
            let mut tasks = std::mem::take(&mut lock(&site.following).tasks);
            tasks.shutdown().await;
            site.shared.close();
        }
        self.delete_removed()?;
        fs::rename(self.folder().join(name.as_str()), self.folder().join(REMOVED))?;
        lock(&self.all).remove(&name);
        files::sync_folder(&self.folder())?;
        self.delete_removed()
    }

    fn folder(&self) -> PathBuf {
        self.own.files.path().join(SITES)
    }

    fn delete_removed(&self) -> Result<()> {
        let folder = self.folder().join(REMOVED);
        if folder.try_exists()? {
            fs::remove_dir_all(&folder).with_context(|| format!("can't delete {}", folder.display()))?;
        }
        Ok(())
    }

    /// The folder gets its name only once it has its marks, so none is ever opened without them.
    fn create_site(&self, name: SiteName) -> Result<Arc<Site>> {
        let (new, folder) = (self.folder().join(REMOVED), self.folder().join(name.as_str()));
        self.delete_removed()?;
        SealedFiles::open_or_create(&new, self.key.as_ref())?;
        Titles::create(&new)?;
        fs::rename(new, folder)?;
        [&self.folder(), self.own.files.path()].into_iter().try_for_each(files::sync_folder)?;
        self.open_site(name)
    }

    fn open_site(&self, name: SiteName) -> Result<Arc<Site>> {
        let folder = self.folder().join(name.as_str());
        let (files, titles) =
            (SealedFiles::open_or_create(&folder, self.key.as_ref())?, Titles::open(&folder)?);
        let shared = Arc::new(self.own.for_site(name, files, titles.clone()));
        let keepers = Keepers::of_folder(shared.clone())?;
        Ok(Arc::new(Site { shared, keepers, titles, following: Mutex::default() }))
    }

    /// Without credentials that are good, it gets no points. Its copies can still be taken over.
    fn follow(&self, name: SiteName, site: &Arc<Site>) {
        let mut following = lock(&site.following);
        let open = Access::load(&site.shared.files).and_then(|Access { id, config, pems }| {
            following.cluster = Some(id);
            let [authority, certificate, key] = pems;
            Ok((config, Credentials::from_pem(authority, certificate, key)?))
        });
        let (config, credentials) = match open {
            Ok(opened) => opened,
            Err(error) => {
                let error = anyhow!("{error:#}. Give it a new token, from `understudy site add`");
                tracing::error!(site = %name, "{error}");
                return site.shared.note_contact(Some(&error));
            }
        };
        (following.expires, following.tasks) = (Some(credentials.expiry().into()), JoinSet::new());
        following.holder = Some(credentials.identity());
        site.shared.set_cluster(Cluster::of_archive(&self.home, config, credentials.clone()));
        let (site, address) = (site.clone(), self.address);
        following.tasks.spawn(async move {
            let Site { shared, keepers, titles, .. } = &*site;
            let Err(error) = tokio::select! {
                outcome = duties::follow(shared, keepers, To::Origin(&site), address) => outcome,
                never = titles.clone().tell_nodes(credentials) => Ok(never),
            };
            tracing::error!(site = %name, "no more points are taken: {error:#}");
            shared.set_duties(Default::default());
            shared.note_contact(Some(&error));
        });
    }
}
