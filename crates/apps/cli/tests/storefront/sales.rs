//! What the storefront sells, and to whom it answers.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::mpsc,
    time::Duration,
};

use super::*;

fn format_showing_option(delay_s: u64) -> String {
    let time = SystemTime::now() + Duration::from_secs(delay_s);
    format!("--showing={}", humantime::format_rfc3339_seconds(time))
}

#[test]
fn premiere_without_its_data_moves_and_is_canceled_and_stays_unavailable() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*publish_short_film(&cluster, 0);
    let move_showing = |delay_s| {
        let option = format_showing_option(delay_s);
        cluster.run_command(&["publish", title_id, &option, "--time-zone=UTC"])["showing"]["starts_at"].as_u64()
    };
    let (first_s, viewer) = (move_showing(3600), Viewer::new(&cluster, title_id));
    cluster.tabs.iter().for_each(|tab| tab.send_signal(Signal::KILL));
    wait_until("the title is withdrawn", || viewer.claim_offer("film", None) == 410);
    assert!(move_showing(7200) > first_s);
    assert_eq!(cluster.query_number("SELECT count(*) FROM titles WHERE denial IS NOT NULL"), 1);
    cluster.assert_failure(&["publish", title_id, "--offer=film=2"], "unavailable");
    cluster.run_command(&["publish", title_id, "--cancel-showing"]);
    assert_eq!(cluster.query_number("SELECT count(*) FROM showings WHERE is_canceled"), 1);
}

#[test]
fn owner_learns_what_is_in_effect_and_a_pass_is_not_sold_without_a_film() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*publish_short_film(&cluster, 0);
    cluster.run_command(&["publish", title_id, "--collections=Season"]);
    let viewer = Viewer::new(&cluster, title_id);
    assert_eq!(viewer.claim_offer("film", None), 200);
    let rental_id = cluster.run_command(&["rentals", title_id])["rentals"][0]["id"].to_string();
    let revocation = cluster.run_command(&["rentals", title_id, "--revoke", &rental_id]);
    assert_eq!(revocation["skipped_routers"], json!([]));

    let terms =
        ["--collection=Season", "--price=5", "--dates=2020-01-01..2200-01-01", "--vouchers=1"];
    let reply = cluster.run_command(&[&["pass", "propose", title_id], &terms[..]].concat());
    let pass_id = reply["passes"][0]["id"].as_str().unwrap();
    let reply = cluster.run_command(&["pass", "voucher", title_id, pass_id]);
    // The storefront has just checked the title.
    assert_eq!(viewer.fetch_path(&format!("api/titles/{title_id}")).status(), 200);
    cluster.run_command(&["delete", title_id, "--force"]);
    let buyer = Viewer::new(&cluster, "pass");
    assert_eq!(buyer.claim_offer(pass_id, reply["codes"][0].as_str()), 409);

    let member = blindcast_client::generate_root_secret().derive_signing_key().get_public_key();
    let arguments =
        ["co-producer", "add", title_id, &member.to_checked_text(), "--share=40", "--name=Ana"];
    cluster.assert_failure(&arguments, "This is in effect at the storefront");
}

/// Returns the port of a mail server that refuses the mailbox `absent`, and the recipients of its mails.
fn start_mail_server() -> (u16, mpsc::Receiver<String>) {
    let (listener, (sender, receiver)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let port = listener.local_addr().unwrap().port();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut lines =
                BufReader::new(stream.try_clone().unwrap()).lines().map_while(Result::ok);
            let mut reply = "220 ready";
            while write!(stream, "{reply}\r\n").is_ok() {
                let is_data = reply.starts_with("354");
                let Some(line) = lines.find(|line| !is_data || line == ".") else { break };
                reply = match line.strip_prefix("RCPT TO:") {
                    Some(recipient) if recipient.contains("absent") => "550 no such mailbox",
                    Some(recipient) => {
                        sender.send(recipient.into()).map_or("421 ended", |()| "250 ok")
                    }
                    None if line == "DATA" => "354 continue",
                    None => "250 ok",
                };
            }
        }
    });
    (port, receiver)
}

#[test]
fn https_storefront_protects_its_cookie_mails_past_refusals_and_saves_reports_at_its_exit() {
    let cluster = Cluster::start(1, 3);
    let title_id = &*publish_short_film(&cluster, 0);
    cluster.run_command(&["publish", title_id, "--offer=film=1"]);
    let codes = cluster.run_command(&["voucher", title_id, "--count=41"])["codes"].take();
    let [earlier, planted] = [(); 2].map(|()| Viewer::new(&cluster, title_id));
    assert_eq!(earlier.claim_offer("film", codes[40].as_str()), 200);
    let (port, recipients) = start_mail_server();
    let smtp_option = format!("--smtp-url=smtp://127.0.0.1:{port}");
    let options =
        ["--public-url=https://films.example.org", &smtp_option, "--mail-from=films@example.org"];
    let mut storefront = restart_storefront(&cluster, &earlier, &options);
    let renew_cookie = |cookies: &[&str]| {
        let request = earlier.client.get(earlier.base_url.join("api/rentals").unwrap());
        let request = request
            .header(header::USER_AGENT, "Mozilla/5.0")
            .header(header::COOKIE, cookies.join("; "));
        let response = request.send().unwrap();
        response.headers()[header::SET_COOKIE]
            .to_str()
            .unwrap()
            .split(';')
            .next()
            .unwrap()
            .to_owned()
    };
    let renamed = format!("__Host-{}", earlier.cookie);
    assert_eq!(renew_cookie(&[&planted.cookie, &earlier.cookie]), renamed);
    let fresh = renew_cookie(&[&planted.cookie]);
    assert!(fresh.starts_with("__Host-") && !fresh.ends_with(&planted.cookie), "{fresh}");
    assert_eq!(renew_cookie(&[&earlier.cookie, &fresh]), fresh);

    let set_address = |viewer: &Viewer, address: &str| {
        let response =
            viewer.create_post("api/receipts").json(&json!({ "address": address })).send();
        assert_eq!(response.unwrap().status(), 200);
    };
    for index in 0..40 {
        let viewer = Viewer::new(&cluster, title_id);
        set_address(&viewer, &format!("absent{index}@example.org"));
        assert_eq!(viewer.claim_offer("film", codes[index].as_str()), 200);
    }
    // Addresses of the same second have no order.
    std::thread::sleep(Duration::from_secs(1));
    set_address(&earlier, "ana@example.org");
    // One refusal in each run of the job would take two minutes.
    assert_eq!(recipients.recv_timeout(Duration::from_secs(60)).unwrap(), "<ana@example.org>");

    let report = json!({ "is_start": true, "is_completion": false, "parts": 0 });
    let request = earlier.create_post(&format!("api/titles/{title_id}/progress")).json(&report);
    assert_eq!(request.send().unwrap().status(), 200);
    let process_id = rustix::process::Pid::from_child(&storefront.0);
    rustix::process::kill_process(process_id, Signal::TERM).unwrap();
    storefront.0.wait().unwrap();
    assert_eq!(cluster.query_number("SELECT count(*) FROM audience_counts WHERE total > 0"), 1);
}

#[test]
fn screeners_report_and_are_listed_until_their_revocation_and_a_removed_owner_reads_nothing() {
    let cluster = Cluster::start(1, 3);
    let mut config =
        blindcast_client::ClientConfig::load(Some(&cluster.get_config_path())).unwrap();
    let member = config.root_secret.insert(blindcast_client::generate_root_secret());
    let key = member.derive_signing_key().get_public_key().to_checked_text();
    config.save(&cluster.get_path("member.toml")).unwrap();
    cluster.run_command(&["member", "add", &key]);
    let (path, as_member) = (cluster.get_path("short.mp4"), "--config=member.toml");
    run_program("ffmpeg", "-f lavfi -i testsrc2=s=160x90 -t 1 -c:v libx264 {}", &[&path]);
    let uploads = [&[][..], &[as_member]].map(|options| cluster.upload_file(&path, options));
    let send_report = |title_id: &str, link: &str| {
        let ticket =
            blindcast_keys::encode_ticket(&link.parse::<blindcast_keys::Link>().unwrap().ticket);
        let report =
            json!({ "is_start": true, "is_completion": false, "parts": 0, "ticket": ticket });
        let request =
            Viewer::new(&cluster, title_id).create_post(&format!("api/titles/{title_id}/progress"));
        request.json(&report).send().unwrap().status().as_u16()
    };
    for Upload { title_id, link, .. } in &uploads {
        assert_eq!(send_report(title_id, link), 200);
    }
    let other_id = publish_short_film(&cluster, 1);
    assert_eq!(send_report(&other_id, &uploads[0].link), 400);
    cluster.run_command(&["revoke", &uploads[0].title_id, "--link", &uploads[0].link]);
    wait_until("the revoked link's report is refused", || {
        send_report(&uploads[0].title_id, &uploads[0].link) == 410
    });

    let title_id = &*uploads[1].title_id;
    let co_producer = cluster.run_command(&["public-key"])["public_key"].take();
    cluster.run_command(&["publish", title_id, "--offer=film=1", as_member]);
    let arguments = ["co-producer", "add", title_id, co_producer.as_str().unwrap(), "--share=0"];
    cluster.run_command(&[&arguments[..], &[as_member]].concat());
    let [first_id, second_id] = [(); 2].map(|()| {
        let reply = cluster.run_command(&["co-producer", "grant", title_id, "--label=jury"]);
        reply["ticket_id"].as_str().unwrap().to_owned()
    });
    cluster.run_command(&["revoke", title_id, "--ticket", &first_id, as_member]);
    let list_revoked_ids = || {
        let reply = cluster.run_command(&["co-producer", "list", title_id]);
        let screeners = reply["screeners"].as_array().unwrap().iter();
        let revoked = screeners.filter(|screener| screener["is_revoked"] == true);
        Vec::from_iter(revoked.map(|screener| screener["ticket_id"].clone()))
    };
    wait_until("the owner's revocation is listed", || list_revoked_ids() == [json!(first_id)]);

    cluster.run_command(&["member", "remove", &key]);
    cluster.run_command(&["co-producer", "revoke", title_id, &second_id]);
    cluster.run_command(&["unpublish", title_id]);
    let arguments = ["audience", &uploads[1].title_id, as_member];
    cluster.assert_failure(&arguments, "the storefront refused the request");
}

#[test]
fn publication_of_a_stranger_is_refused_before_it_opens_a_session() {
    let [cluster, other_cluster] = [(); 2].map(|()| Cluster::start(1, 3));
    let title_id = &*publish_short_film(&other_cluster, 0);
    let url = Viewer::new(&cluster, title_id).base_url;
    // A session for the revision would have reported that the routers lack it.
    let arguments = ["publish", title_id, "--offer=film=1", "--storefront", url.as_str()];
    other_cluster.assert_failure(&arguments, "is not an enrolled member");
}
