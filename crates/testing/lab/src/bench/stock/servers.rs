//! Each stock server's files and command, and one request whose answer is known.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;

use super::tools::run;
use crate::bench::program::{CommandLine, succeed};

const TIMEOUT: Duration = Duration::from_secs(30);
/// Of the page that the web servers send.
const PAGE_LINES: usize = 50;
const PAGE_LINE: &str = "<p>As it comes.</p>\n";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Server {
    Redis,
    /// Behind HAProxy, in the same service
    Nginx,
    Tomcat,
    Mariadb,
    Memcached,
    Postgres,
}

impl Server {
    pub fn port(self) -> u16 {
        match self {
            Self::Redis => 6379,
            Self::Nginx | Self::Tomcat => 8080,
            Self::Mariadb => 3306,
            Self::Memcached => 11211,
            Self::Postgres => 5432,
        }
    }

    /// Makes its folder in `scratch`.
    pub fn install(self, scratch: &Path) -> Result<CommandLine> {
        let (folder, page) = (scratch.join("server"), PAGE_LINE.repeat(PAGE_LINES));
        let write = |name: &str, text: &str| {
            fs::create_dir_all(folder.join(name).parent().expect("it is in the folder"))?;
            fs::write(folder.join(name), text)
        };
        // nginx's workers are another user's.
        fs::set_permissions(scratch, fs::Permissions::from_mode(0o711))?;
        fs::create_dir(&folder)?;
        let script = match self {
            Self::Redis => "exec redis-server --protected-mode no --save ''",
            Self::Nginx => {
                write("html/index.html", &page)?;
                write("nginx.conf", include_str!("nginx.conf"))?;
                write("haproxy.cfg", include_str!("haproxy.cfg"))?;
                "/usr/sbin/nginx -p $PWD -e stderr -c nginx.conf && exec /usr/sbin/haproxy -f haproxy.cfg"
            }
            Self::Tomcat => {
                write("webapps/ROOT/index.html", &page)?;
                write("conf/server.xml", include_str!("server.xml"))?;
                write("conf/web.xml", include_str!("web.xml"))?;
                "mkdir temp; CATALINA_BASE=$PWD JAVA_OPTS=-Xmx512m exec /usr/share/tomcat10/bin/catalina.sh run"
            }
            Self::Mariadb => {
                const SETTINGS: &str = "--no-defaults --user=root --datadir=$PWD --innodb-log-file-size=32M";
                let install = format!("mariadb-install-db {SETTINGS} --skip-name-resolve");
                succeed(Command::new("sh").args(["-c", &install]).current_dir(&folder))?;
                &format!(
                    "exec /usr/sbin/mariadbd {SETTINGS} --socket=socket --skip-grant-tables --skip-name-resolve --max-connections=2000"
                )
            }
            Self::Memcached => "exec memcached --user=root",
            Self::Postgres => {
                write("start", include_str!("postgres.sh"))?;
                "chown postgres . && exec su postgres -c 'sh start'"
            }
        };
        Ok(CommandLine::new(&["sh", "-c", &format!("cd {}; {script}", folder.display())], Some(&folder)))
    }

    pub fn check(self, address: Ipv4Addr) -> Result<()> {
        let (request, expected) = match self {
            Self::Redis => ("PING\r\nQUIT\r\n", "+PONG\r\n+OK\r\n".to_owned()),
            Self::Nginx | Self::Tomcat => ("GET /index.html HTTP/1.0\r\n\r\n", PAGE_LINE.repeat(PAGE_LINES)),
            Self::Memcached => ("get absent\r\nquit\r\n", "END\r\n".to_owned()),
            Self::Mariadb => return check_database(&format!("mariadb --no-defaults -N -h {address} -e")),
            Self::Postgres => return check_database(&format!("psql -XAt -U postgres -h {address} -c")),
        };
        let (mut stream, mut answer) =
            (TcpStream::connect_timeout(&(address, self.port()).into(), TIMEOUT)?, String::new());
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(request.as_bytes())?;
        stream.read_to_string(&mut answer)?;
        ensure!(answer.ends_with(&expected), "it answered {answer:?}");
        Ok(())
    }
}

/// `client` is a command that takes a query next.
fn check_database(client: &str) -> Result<()> {
    let answer = run(&format!("{client} select(6*7)"))?;
    ensure!(answer == "42\n", "it answered {answer:?}");
    Ok(())
}

impl std::fmt::Display for Server {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(out)
    }
}
