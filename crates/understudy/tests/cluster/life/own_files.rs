//! No update, undo or copy deletes what a program has written unless it is named, mixes a database, or leaves old code running.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use super::three_nodes;
use crate::harness::{TestCluster, await_value};
use crate::moves::prepare;
use crate::operating::Companion;

fn shell(cluster: &TestCluster, line: &str) -> String {
    cluster.ok(&format!("exec app -- sh -c 'echo $({line})'")).trim().to_owned()
}

/// Runs `script` in each of the folders `1` and `2`, with `$v` as its name, and a service that has the first as `/app`.
fn with_releases(script: &str, rest_of_run: &str) -> TestCluster {
    let cluster = three_nodes();
    prepare(&cluster, &format!("for v in 1 2; do mkdir $v; (cd $v; {script}) > /dev/null; done"));
    cluster.ok(&format!("run app --copy 1:/app --workdir /app {rest_of_run}"));
    cluster
}

#[test]
fn a_rollouts_undo_takes_its_keep_and_never_its_overwrite() {
    let script = "mkdir data; echo $v > data/seed; [ $v = 1 ] || echo empty > data/db
        echo \"[ $v = 1 ] && exec sleep 600; [ -e data/db ] && echo row >> data/db; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b -- sh server.sh");
    shell(&cluster, "echo mine > data/seed");
    let update = "update -l a=b --allow-restart --copy 2:/app --release /app --keep none --keep /app/data/seed --healthy-for 10m";
    cluster.refused(&format!("{update} --keep /app/data/db"), "Its update is undone");
    cluster
        .refused(&format!("{update} --overwrite /app/data/db"), "/app/data/db: the program has written it");
    cluster.ok("update app --allow-restart --undo --keep /app/data");
    assert_eq!(shell(&cluster, "cat data/seed data/db"), "mine empty row");
}

#[test]
fn an_undo_is_refused_if_a_keep_would_leave_what_its_update_has_overwritten() {
    let script = "mkdir db; echo $v > db/settings; echo \"[ $v = 1 ] && exec sleep 600; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b --release /app --keep /app/db -- sh server.sh");
    let update = "update -l a=b --allow-restart --copy 2:/app --overwrite /app/db/settings --healthy-for 10m";
    cluster.refused(update, "could not be undone: /app/db/settings was overwritten");
    cluster.ok("update app --undo --overwrite /app/db/settings");
    assert_eq!(shell(&cluster, "cat db/settings"), "1");
}

#[test]
fn nothing_of_the_programs_is_deleted_to_make_way() {
    let cluster = with_releases("echo $v > acl", "-- sleep 600");
    shell(&cluster, "mkdir -p /data/deep /empty; echo mine | tee /data/deep/db /single; ln -s /data /link");
    for (options, cause) in [
        ("2/acl:/data", "end the folder's path with /"),
        ("2/acl:/data --overwrite /data", "/data/deep/db"),
        ("2/acl:/empty", "end the folder's path with /"),
        ("2/acl:/link --overwrite /link", "No option"),
        ("2/acl:/link/acl --overwrite /link/acl", "No option"),
        ("2/acl:/single/acl --overwrite /single", "No option"),
    ] {
        cluster.refused(&format!("update app --allow-restart --copy {options}"), cause);
    }
    cluster.ok("update app --allow-restart --copy 2/acl:/data/ --overwrite /data");
    assert_eq!(shell(&cluster, "cat /link/deep/db /single /data/acl"), "mine mine 2");
}

#[test]
fn a_folder_with_a_new_mode_or_owner_does_not_come_back_over_the_programs_link_or_file() {
    let script = "mkdir -m 7$v$v linked filed; [ $v = 1 ] || touch linked/new.py filed/new.py";
    let cluster = with_releases(script, "--user 0 -- sleep 600");
    shell(&cluster, "mv linked /store; ln -s /store linked; rmdir filed; echo mine | tee linked/rows filed");
    for (options, path) in [("--keep /app/filed", "linked"), ("--keep /app/linked --user 1000", "filed")] {
        cluster.refused(
            &format!("update app --allow-restart --copy 2:/app {options}"),
            &format!("in its way is /app/{path}"),
        );
    }
    cluster.ok("update app --allow-restart --copy 2:/app --keep /app/linked/new.py --keep /app/filed");
    assert_eq!(shell(&cluster, "cat linked/rows filed"), "mine mine");
}

#[test]
fn a_rollouts_undo_leaves_a_new_file_that_was_written_or_opened_for_that() {
    let script = "[ $v = 1 ] || echo seed | tee opened written
        echo \"[ $v = 1 ] && exec sleep 600; : 3<> opened; echo row > written; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b --release /app/server.sh -- sh server.sh");
    cluster.refused("update -l a=b --allow-restart --copy 2:/app --healthy-for 10m", "Its update is undone");
    assert_eq!(shell(&cluster, "cat opened written; head -c 3 server.sh"), "seed row [ 1");
}

#[test]
fn a_rollouts_undo_brings_back_a_setting_beside_a_new_file_that_was_only_opened() {
    let script = "echo $v > app.conf; [ $v = 1 ] || echo seed > opened
        echo \"[ $v = 1 ] && exec sleep 600; : 3<> opened; exit 1\" > server.sh";
    let cluster =
        with_releases(script, "--label a=b --release /app/server.sh --release /app/app.conf -- sh server.sh");
    cluster.refused("update -l a=b --allow-restart --copy 2:/app --healthy-for 10m", "undone");
    cluster.ok("cp app:app.conf found");
    assert_eq!(fs::read_to_string(cluster.scratch("found")).unwrap(), "1\n");
}

#[test]
fn a_rollouts_undo_puts_no_old_tables_under_a_log_that_the_update_has_added() {
    let script = "echo $v > tables; [ $v = 1 ] || : > wal
        echo \"[ $v = 1 ] && exec sleep 600; cat tables >> wal; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b --release /app -- sh server.sh");
    cluster.refused("update -l a=b --allow-restart --copy 2:/app --healthy-for 10m", "holds /app/wal");
    cluster.ok("cp app:tables tables");
    assert_eq!(fs::read_to_string(cluster.scratch("tables")).unwrap(), "2\n");
}

#[test]
fn a_keep_holds_for_what_its_path_leads_to_through_links() {
    let script = "mkdir -p store other v$v/db; ln -s store data; ln -s other linked; ln -s v$v current
        echo $v | tee store/rows other/rows other/page v$v/db/rows server.py";
    let kept = "--keep /app/data --keep /app/linked/rows --keep /app/current/db";
    let cluster = with_releases(script, &format!("--release /app {kept} -- sleep 600"));
    shell(&cluster, "echo paid > /var/redo");
    let update = "update app --allow-restart --copy 2:/app";
    cluster.refused(update, "/app/current: it leads to /app/current/db, which is kept");
    cluster.ok(&format!("{update} --keep /app/current"));
    let all = "cat data/rows linked/rows current/db/rows linked/page server.py";
    assert_eq!(shell(&cluster, all), "1 1 1 2 2");
    shell(&cluster, "echo paid > data/redo");
    cluster.refused("cp 2/store/rows app:store/", "/app/store/redo");
}

#[test]
fn what_a_link_beneath_a_keep_leads_to_changes_only_once_it_is_named_and_no_proposed_keep_has_code() {
    let script = "mkdir -p data/deep tables more pages srv/db; echo $v | tee tables/rows more/rows pages/index srv/main.js srv/seed srv/db/rows
        ln -s ../../tables data/deep/tables; ln -s ../more tables/more";
    let cluster = with_releases(script, "--release /app --keep /app/data -- sleep 600");
    shell(&cluster, "echo paid > data/redo; ln -s ../pages data/pages");
    let update = "update app --allow-restart --copy 2:/app";
    for place in ["tables/rows", "more/rows", "pages/index"] {
        cluster.refused(update, &format!("/app/{place}: the kept link"));
        cluster.refused(&format!("cp 2/{place} app:{place}"), "may belong with /app/data/redo");
    }
    shell(&cluster, "echo paid > srv/redo");
    let update = format!("{update} --keep /app/tables --keep /app/more --release /app/pages");
    let proposed = "--keep /app/srv/db --keep /app/srv/redo --keep /app/srv/seed";
    cluster.refused(&update, &format!("add {proposed}\n"));
    cluster.ok(&format!("{update} {proposed}"));
    assert_eq!(
        shell(&cluster, "cat tables/rows more/rows srv/seed srv/db/rows pages/index srv/main.js"),
        "1 1 1 1 2 2"
    );
}

#[test]
fn beside_more_kept_links_than_are_followed_only_what_is_released_changes() {
    let cluster = with_releases("mkdir data pages; echo $v > pages/index", "--keep /app/data -- sleep 600");
    shell(&cluster, "mkdir data/index; seq -f /store/%g 5001 | xargs ln -s -t data/index");
    let update = "update app --allow-restart --copy 2:/app";
    cluster.refused(update, "one of over 5000 kept links");
    cluster.ok(&format!("{update} --release /app/pages"));
    assert_eq!(shell(&cluster, "cat pages/index"), "2");
}

#[test]
fn a_rollouts_undo_brings_back_only_what_is_the_releases() {
    let script = "mkdir rules log data; for it in $(seq 70); do echo $v > rules/$it.csv; done
        echo \"[ $v = 1 ] && exec sleep 600; cat rules/* | tee -a log/app.log \\$ALSO; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b --release /app --keep /app/log -- sh server.sh");
    let update = "update -l a=b --allow-restart --copy 2:/app --healthy-for 10m";
    for options in ["", "--overwrite /app/rules"] {
        cluster.refused(&format!("{update} {options}"), "Its update is undone");
        assert_eq!(shell(&cluster, "sort -u rules/*; sort -u log/app.log"), "1 2");
    }
    let with_redo = format!("{update} --overwrite /app/rules --env ALSO=data/redo.log");
    cluster.refused(&with_redo, "its release holds /app/data/redo.log");
}

#[test]
fn a_rollouts_undo_leaves_data_beside_a_plain_log_once_a_client_was_answered() {
    let script = "mkdir rules log; echo $v > rules/rates
        echo \"[ $v = 1 ] && exec sleep 600; cat rules/rates | tee -a log/events.log | busybox nc -l -p 7000; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b --release /app/server.sh -- sh server.sh");
    let mut update = cluster.command("update -l a=b --allow-restart --copy 2:/app --healthy-for 10m");
    let update = update.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    cluster.connect("app", 7000).read_exact(&mut [0; 2]).unwrap();
    let said = String::from_utf8(update.wait_with_output().unwrap().stderr).unwrap();
    assert!(
        said.contains("/app/log/events.log") && said.contains("add --release /app/rules/rates\n"),
        "{said}"
    );
    cluster.ok("cp app:rules/rates rates");
    assert_eq!(fs::read_to_string(cluster.scratch("rates")).unwrap(), "2\n");
}

#[test]
fn a_rollouts_undo_leaves_data_if_the_first_write_comes_during_its_grace() {
    let script = r#"mkdir rules log; echo $v > rules/rates
        echo "[ $v = 1 ] && exec sleep 600
            trap 'echo ready; cat rules/rates | tee log/events.log | busybox nc -l -p 7000; exit' TERM
            while :; do sleep 0.1; done" > server.sh
        echo "exit $((v - 1))" > check.sh"#;
    let check = "--health-cmd 'sh /app/check.sh' --health-interval 1s --health-start-period 1s";
    let cluster = with_releases(script, &format!("--label a=b {check} -- sh server.sh"));
    let mut update =
        cluster.command("update -l a=b --allow-restart --copy 2:/app --healthy-for 10m --grace 120");
    let mut update = update.stdout(Stdio::null()).spawn().unwrap();
    await_value(|| cluster.ok("logs app"), |log| log.contains("ready"));
    cluster.connect("app", 7000).read_exact(&mut [0; 2]).unwrap();
    assert!(!update.wait().unwrap().success());
    cluster.ok("cp app:rules/rates rates");
    assert_eq!(fs::read_to_string(cluster.scratch("rates")).unwrap(), "2\n");
}

#[test]
fn the_undo_of_a_release_is_not_refused_for_data_in_another_tree() {
    let script = "echo $v > rates; echo \"[ $v = 1 ] && exec sleep 600; cat rates; exit 1\" > server.sh";
    let cluster = with_releases(script, "--label a=b -- sh server.sh");
    shell(&cluster, "mkdir /store; echo mine > /store/rows");
    cluster.refused(
        "update -l a=b --allow-restart --copy 2:/app --release /app --healthy-for 10m",
        "Its update is undone",
    );
    assert_eq!(shell(&cluster, "cat rates /store/rows"), "1 mine");
}

#[test]
fn a_copy_replaces_no_link_to_the_programs_data_unless_told_to() {
    let cluster = with_releases("echo $v | tee data rows; mkdir v$v; ln -s v$v now", "-- sleep 600");
    shell(
        &cluster,
        "mkdir /store; echo mine > /store/db; ln -s store /data; ln -s store /now; ln -s store/db /rows",
    );
    prepare(&cluster, "mkdir links; cp -P 2/now links");
    for source in ["2/data", "2/rows", "links/."] {
        cluster.refused(&format!("cp {source} app:/"), "is a link to /store");
    }
    cluster.ok("update app --release /app/now");
    cluster.ok("cp links/. app:/app");
    cluster.ok("cp --overwrite 2/rows app:/");
    assert_eq!(shell(&cluster, "cat /data/db /now/db /rows; readlink now"), "mine mine 2 v2");
}

#[test]
fn an_images_volume_takes_a_copy_inside_it_and_makes_no_way_for_a_link() {
    let cluster = three_nodes();
    let script = r#"mkdir -p 1/bin 2/bin 2/store; ln -s store 2/data; echo acl > acl
        for v in 1 2; do
            cp /bin/busybox $v/bin/sh
            $PROGRAMS/make-image $v '{"os": "linux", "architecture": "amd64",
                "config": {"Cmd": ["/bin/sh", "-c", "sleep 600"], "Volumes": {"/data/": {}}}}' image$v
        done"#;
    prepare(&cluster, script);
    cluster.ok("run app --image image1");
    shell(&cluster, "echo mine > /data/db");
    cluster.refused("update app --allow-restart --image image2 --overwrite / --overwrite /data", "/data/db");
    cluster.ok("update app --allow-restart --copy acl:/data --overwrite /data");
    assert_eq!(shell(&cluster, "cat /data/db /data/acl"), "mine acl");
}

#[test]
fn only_its_own_name_overwrites_a_file_that_was_written_even_as_the_program_stopped() {
    let script = "echo $v | tee dump settings
        echo 'trap \"echo saved > dump; exit\" TERM; touch log; echo up; sleep 600 & wait' > server.sh";
    let cluster = with_releases(script, "-- sh server.sh");
    await_value(|| cluster.ok("logs app"), |it| it.contains("up\n"));
    cluster.refused("update app --allow-restart --copy 2:/app", "/app/dump: it would change");
    cluster.refused(
        "update app --allow-restart --copy 2:/app --release /app",
        "/app/dump: its release holds /app/log",
    );
    cluster.refused(
        "update app --allow-restart --copy 2:/app --overwrite /app",
        "/app/dump: the program has written it",
    );
    assert_eq!(shell(&cluster, "cat dump settings"), "saved 1");
    let update = "update app --allow-restart --copy 2:/app --overwrite /app --overwrite /app/dump";
    cluster.refused(&format!("{update} -- false"), "but for those that --overwrite named");
    cluster.ok("update app --allow-restart -- sleep 600");
    assert_eq!(shell(&cluster, "cat dump settings; echo later | tee dump settings"), "2 2 later");

    // A repeat deletes nothing, and no command passes for having put a file back.
    assert!(cluster.ok(update).contains("no file is overwritten"));
    cluster.refused("update app --allow-restart --copy 2:/app --overwrite /app/settings", "understudy cp");
    cluster.ok("update app --allow-restart --copy 2:/app --overwrite /app/server.sh");
    assert_eq!(shell(&cluster, "cat dump settings"), "later later");
}

#[test]
fn an_update_that_overtakes_another_must_keep_what_that_was_to() {
    let script = "echo $v | tee one two three
        echo 'trap \"echo told\" TERM; echo up; while sleep 0.1; do :; done' > server.sh";
    let cluster = with_releases(script, "-- sh server.sh");
    await_value(|| cluster.ok("logs app"), |it| it.contains("up\n"));
    let mut update = "update app --allow-restart --copy 2:/app --grace 1h".to_owned();
    for (revision, kept) in [(1, "one"), (2, "two")] {
        update += &format!(" --keep /app/{kept}");
        let _interrupted = Companion(cluster.command(&update).stderr(Stdio::null()).spawn().unwrap());
        await_value(|| cluster.fleet(), |it| it.services.values().all(|it| it.intent.revision == revision));
    }
    let next = "update app --allow-restart --copy 2/one:/other --grace 0 --keep /app/one";
    cluster.refused(&format!("{next} --keep none"), "--keep /app/two");

    // The same holds once its files have been refused after the stop.
    shell(&cluster, "touch log");
    cluster.refused("restart app --grace 0", "/app/three: it would change");
    cluster.refused(&format!("{next} --overwrite /app --keep none"), "--keep /app/two");
    // It is saved, so only an update that drops it is refused.
    cluster.ok(&format!("{next} --overwrite /app --release /other"));
    assert_eq!(shell(&cluster, "cat one two /other"), "1 1 2");
}

const DATABASE: &str = "mkdir -p db/tables db/log logs index maps
    echo $v | tee server.py db/tables/rows db/store.conf index/keys maps/roads; touch db/log/redo";

#[test]
fn an_update_changes_no_part_of_a_database_and_all_else_beside_it() {
    let cluster = with_releases(DATABASE, "-- sleep 600");
    shell(&cluster, "echo paid | tee db/log/redo logs/today; : 3<> index/keys");
    let update = "update app --allow-restart --copy 2:/app";
    cluster.refused(update, "/app/db/tables/rows: it would change");
    let update = &format!("{update} --release /app");
    cluster.refused(update, "/app/db/tables/rows: its release holds");
    cluster.refused(update, "add --keep /app/db/log --keep /app/index --keep /app/logs\n");
    cluster.refused(update, "/app/index/keys: the program has written it, or opened it for writing");
    cluster.refused(&format!("{update} --release /app/logs/today"), "--keep /app/logs/today\n");
    cluster.ok(&format!(
        "{update} --keep /app/db --keep /app/index --keep /app/logs --release /app/db/store.conf"
    ));
    let all = "cat db/tables/rows index/keys db/log/redo db/store.conf server.py maps/roads";
    assert_eq!(shell(&cluster, all), "1 1 paid 2 2 2");
}

#[test]
fn an_update_leaves_tables_that_are_only_read_though_code_lies_above_them_and_their_log() {
    let cluster = with_releases("mkdir tables log; echo $v | tee server.py tables/rows", "-- sleep 600");
    shell(&cluster, "cat tables/rows > log/redo");
    cluster.command("update app --allow-restart --copy 2:/app").output().unwrap();
    assert_eq!(shell(&cluster, "cat tables/rows log/redo"), "1 1");
    cluster.refused("cp 2/tables/rows app:tables/", "/app/log/redo");
    cluster.ok("update app --allow-restart --copy 2:/app --keep /app/tables --release /app/server.py");
    assert_eq!(shell(&cluster, "cat tables/rows log/redo server.py"), "1 1 2");
}

#[test]
fn an_update_leaves_tables_whose_log_is_in_another_tree() {
    let cluster = with_releases("echo $v | tee server.py rows", "-- sleep 600");
    shell(&cluster, "cat rows");
    cluster.ok("update app --allow-restart --copy 2:/app");
    shell(&cluster, "mkdir -p /var/lib/app; cat rows > /var/lib/app/redo");
    cluster.refused("update app --allow-restart --copy 1:/app", "has changed /var/lib/app/redo");
    cluster.refused("cp 1/rows app:", "may belong with /var/lib/app/redo");
    cluster.ok("update app --allow-restart --copy 1:/app --keep /app/rows --release /app");
    assert_eq!(shell(&cluster, "cat rows /var/lib/app/redo server.py"), "2 2 1");
}

#[test]
fn no_name_or_place_frees_a_file_and_the_options_that_a_refusal_prints_are_saved() {
    let script = "mkdir -p static/css 'a b'; cp /bin/true tool; echo $v >> tool
        echo $v | tee accounts.yaml static/page.html static/css/site.css 'a b/c.py'";
    let cluster = with_releases(script, "-- sleep 600");
    shell(&cluster, "echo paid > /tmp/redo");
    cluster.refused("update app --allow-restart --copy 2:/app", "is or holds data, add --release /app\n");
    shell(&cluster, "mv /tmp/redo .");
    let options =
        "--release '/app/a b/c.py' --release /app/accounts.yaml --release /app/static --release /app/tool";
    cluster.refused("update app --allow-restart --copy 2:/app", &format!("add {options}\n"));
    cluster.ok(&format!("update app --allow-restart --copy 2:/app {options} --keep /app/accounts.yaml"));
    let look = || shell(&cluster, "cat accounts.yaml static/page.html redo");
    assert_eq!(look(), "1 2 paid");
    fs::write(cluster.scratch("fleet"), cluster.ok("spec")).unwrap();
    assert_eq!(cluster.ok("apply -f fleet"), "0 started, 1 unchanged\n");
    cluster.ok("update app --allow-restart --undo");
    assert_eq!(look(), "1 1 paid");

    // A line says what is the release's, and gives up no --keep by leaving it out.
    let apply = "apply -f fleet --allow-restart --healthy-for 0";
    fs::write(cluster.scratch("fleet"), "app --copy 2:/app --workdir /app -- sleep 600").unwrap();
    cluster.refused(apply, "--release /app/static");
    cluster.ok(&format!("{apply} --release /app --keep /app/redo"));
    assert_eq!(look(), "1 2 paid");
}

#[test]
fn a_copy_keeps_hard_links_both_ways() {
    let cluster = with_releases("mkdir deep; echo $v | tee a c; ln a deep/b", "-- sleep 600");
    for (source, folder) in [("2", "/new"), ("2/.", "/tmp")] {
        cluster.ok(&format!("cp {source} app:{folder}"));
        assert_eq!(shell(&cluster, &format!("cd {folder}; echo 3 > a; cat deep/b c")), "3 2");
    }
    for (source, folder) in [("/new", "out"), ("/new/.", "1")] {
        cluster.ok(&format!("cp app:{source} {folder}"));
        let folder = cluster.scratch(folder);
        fs::write(folder.join("a"), "4").unwrap();
        assert_eq!(["deep/b", "c"].map(|it| fs::read_to_string(folder.join(it)).unwrap()), ["4", "2\n"]);
    }
}

/// The first release listed no hard links, so its services' first update is of this kind.
#[test]
fn an_update_that_only_joins_names_leaves_a_written_one_as_it_is() {
    let script = "mkdir data; echo $v > server.py; echo seed | tee data/a data/b
        [ $v = 1 ] || ln -f data/a data/b; touch -d @$v data/*";
    let cluster = with_releases(script, "-- sleep 600");
    shell(&cluster, "echo mine > data/a");
    cluster.ok("update app --allow-restart --copy 2:/app --release /app/server.py");
    assert_eq!(shell(&cluster, "cat server.py data/*; stat -c %Y data/b"), "2 mine seed 1");
}

#[test]
fn a_release_that_was_named_once_changes_again_and_again_beside_a_kept_log() {
    let script = "mkdir templates log lib maps
        echo $v | tee server.py lib/util.js lib/package.json templates/mail.txt page.j2 maps/roads";
    let cluster = with_releases(script, "--release /app --keep /app/log -- sleep 600");
    for release in [2, 1, 2] {
        shell(&cluster, "cat server.py lib/* templates/* page.j2 > log/seen");
        cluster.ok(&format!("update app --allow-restart --copy {release}:/app"));
    }
    assert_eq!(shell(&cluster, "cat templates/* maps/roads"), "2 2");
}

#[test]
fn a_copy_replaces_no_part_of_a_database_and_no_file_that_is_being_written_unless_told_to() {
    let cluster = with_releases(DATABASE, "-- sh -c 'exec 3>> logs/today; echo up; exec sleep 600'");
    await_value(|| cluster.ok("logs app"), |it| it.contains("up\n"));
    shell(&cluster, "echo paid | tee db/log/redo log");
    for source in ["2/db/tables/rows", "2/db/tables/."] {
        cluster.refused(&format!("cp {source} app:db/tables/"), "/app/db/log/redo");
    }
    cluster.refused("cp 2/maps/roads app:logs/today", "open for writing");
    cluster.refused("cp 2/db/store.conf app:db/", "/app/db/log/redo");
    cluster.ok("update app --release /app/db/store.conf --release /app/maps");
    for path in ["server.py", "db/store.conf", "maps/roads"] {
        cluster.ok(&format!("cp 2/{path} app:{path}"));
    }
    let database = || shell(&cluster, "cat db/tables/rows db/log/redo");
    assert_eq!(database(), "1 paid");
    cluster.ok("cp --overwrite 2/db/tables app:db");
    assert_eq!(database(), "2 paid");
    cluster.refused("cp 1/db app:", "may belong with /app/log");
    cluster.ok("cp --overwrite 1/db app:");
    assert_eq!(database(), "1");
}

#[test]
fn python_runs_each_new_version_though_all_have_one_size_and_time() {
    let cluster = with_releases("echo PRICE = $v > price.py; touch -d @1000 price.py", "-- sleep 600");
    let price =
        || cluster.ok("exec app -- /usr/bin/python3 -S -c 'import price; print(price.PRICE, end=\"\")'");
    let apply = |release: &str| {
        let line = format!("app --copy {release}:/app --workdir /app -- sleep 600");
        fs::write(cluster.scratch("fleet"), line).unwrap();
        cluster.ok("apply -f fleet --allow-restart --healthy-for 0");
    };
    assert_eq!(price(), "1");
    prepare(&cluster, "mkdir none");
    ["none", "2"].into_iter().for_each(apply);
    assert_eq!(price(), "2");
    for (before, release) in [(":", "1"), (":", "2"), ("rm price.py", "1"), ("rm price.py", "2")] {
        shell(&cluster, before);
        cluster.ok(&format!("cp {release}/price.py app:"));
        assert_eq!(price(), release);
    }
}

#[test]
fn a_new_user_gets_the_old_ones_copies_and_no_contents_change() {
    let script = "echo $v | tee key seed gone; chmod 600 *";
    let cluster = with_releases(script, "--user 1000:1000 -- sleep 600");
    shell(&cluster, "echo mine > seed; rm gone");
    cluster.ok("update app --allow-restart --user 1001:1001");
    assert_eq!(shell(&cluster, "cat key seed; ls"), "1 mine key seed");
}

#[test]
fn an_update_is_refused_if_its_executable_or_what_loads_that_is_cut_off_or_of_another_kind() {
    let cluster = three_nodes();
    let script = r#"mkdir 1 2; cp /bin/sleep 1; cd 2; half() { head -c $(($(stat -Lc %s $1) / 2)) $1; }
        half /bin/sleep > sleep; half /lib64/ld-linux-x86-64.so.2 > loader; echo '#!/new/sleep' > script
        build() { echo 'void _start(void) {}' | cc -nostdlib -x c - "$@"; }
        build -m32 -static -o narrow; head -c 4097 narrow > cut
        for it in loader narrow script; do build -pie -fPIE -Wl,-I/new/$it -o by-$it; done; chmod +x *"#;
    prepare(&cluster, script);
    cluster.ok("run app --cpu-features sse2 --copy 1:/app -- sh -c /app/sleep\\ 600");
    for (name, cause) in [
        ("sleep", "can't run /new/sleep: it is cut off"),
        ("script", "it needs /new/sleep: it is cut off"),
        ("by-loader", "it needs /new/loader: it is cut off"),
        ("cut", "it is cut off"),
        ("narrow", "ia32"),
        ("by-narrow", "it needs /new/narrow: it is no dynamic linker"),
        ("by-script", "it needs /new/script: it is no dynamic linker"),
    ] {
        cluster.refused(&format!("update app --allow-restart --copy 2:/new -- /new/{name}"), cause);
    }
    cluster.refused("update app --allow-restart --copy 2/sleep:/app/", "can't run /app/sleep: it is cut off");
    assert!(!cluster.ok("logs app").contains("starts again"));
}
