//! How long requests wait for PostgreSQL, for Stripe and for other clients.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{IpAddr, TcpListener},
    os::unix::net::UnixStream,
    process::{Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
        mpsc,
    },
    thread,
};

use futures_util::{FutureExt, future::join_all};

use super::{
    super::{
        client_queues::MAX_COUNT_PER_CLIENT, database::Locking, postgres::Session,
        write_queue::MAX_BATCH_LENGTH,
    },
    refunds::{create_storefront, start_stripe_mock},
    *,
};

pub(super) fn create_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}

/// Returns the origin at which `runtime` serves `storefront`.
pub(super) fn serve_storefront(
    runtime: &tokio::runtime::Runtime,
    storefront: crate::state::Storefront,
) -> String {
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let origin = format!("http://{}", listener.local_addr().unwrap());
    let routes = crate::http::create_router(storefront.into(), None);
    runtime.spawn(crate::http::serve_connections(listener, routes, std::future::pending()));
    origin
}

/// Returns a port that leads to the server of `schema`. It forwards nothing on its first
/// `silent_count` connections.
fn start_proxy(schema: &TestSchema, silent_count: &Arc<AtomicUsize>) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, silent_count) = (listener.local_addr().unwrap().port(), silent_count.clone());
    let directory = schema.url.split(['?', '&']).find_map(|pair| pair.strip_prefix("host="));
    let path = format!("{}/.s.PGSQL.5432", directory.unwrap());
    let forward =
        move |index, mut source: Box<dyn Read + Send>, mut target: Box<dyn Write + Send>| {
            let (silent_count, mut buffer) = (silent_count.clone(), [0; 4096]);
            thread::spawn(move || {
                while let Ok(length @ 1..) = source.read(&mut buffer) {
                    _ = index < silent_count.load(Ordering::SeqCst)
                        || target.write_all(&buffer[..length]).is_ok();
                }
            });
        };
    thread::spawn(move || {
        for (index, client) in listener.incoming().flatten().enumerate() {
            let server = UnixStream::connect(&path).unwrap();
            forward(
                index,
                Box::new(client.try_clone().unwrap()),
                Box::new(server.try_clone().unwrap()),
            );
            forward(index, Box::new(server), Box::new(client));
        }
    });
    port
}

#[test]
#[ignore = "needs PostgreSQL"]
fn statement_fails_if_only_its_connection_is_silent_but_not_if_it_is_slow() {
    let (schema, silent_count) = (TestSchema::require(), Arc::default());
    let port = start_proxy(&schema, &silent_count);
    let url = schema.url.replace('?', &format!("?host=127.0.0.1&port={port},5432&"));
    let url = url.parse().unwrap();
    let [silent, slow] = [(); 2].map(|()| Session::connect(&url).unwrap());
    silent_count.store(1, Ordering::SeqCst);
    let slow = thread::spawn(move || slow.run_batch("SELECT 1 FROM pg_sleep(7)"));
    let error = silent.run_batch("SELECT 1").unwrap_err().to_string();
    assert!(error.contains("has gone silent"), "{error}");
    assert_eq!(slow.join().unwrap(), Ok(Some("1".into())));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn instance_leaves_a_host_that_accepts_connections_but_does_not_answer() {
    let (schema, directory) = (TestSchema::require(), tempfile::tempdir().unwrap());
    let silent_count = Arc::default();
    let port = start_proxy(&schema, &silent_count);
    let url = schema.url.replace('?', &format!("?host=127.0.0.1&port={port},5432&"));
    let options = DatabaseOptions { data_dir: directory.path().into(), database_url: Some(url) };
    let running = Database::open(&options).unwrap();
    silent_count.store(usize::MAX, Ordering::SeqCst);
    for database in [running, Database::open(&options).unwrap()] {
        assert_eq!(database.transact_at(0, |store| store.record_nonce(rand::random())), Ok(()));
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn writes_fail_with_the_cause_while_no_synchronous_standby_answers() {
    // The setting applies to a whole server, so this test has its own.
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/with-postgres");
    let mut command = Command::new(script);
    command.args(["sh", "-c", r#"echo "$BLINDCAST_TEST_DATABASE_URL"; cat"#]);
    let mut server = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(server.stdout.take().unwrap()).lines().map(Result::unwrap);
    let url = lines.find(|line| line.starts_with("postgres://")).unwrap();
    let (session, directory) =
        (Session::connect(&url.parse().unwrap()).unwrap(), tempfile::tempdir().unwrap());
    let set_standby = |name| {
        session
            .run_batch(&format!("ALTER SYSTEM SET synchronous_standby_names = '{name}'"))
            .unwrap();
        session.run_batch("SELECT pg_reload_conf()").unwrap();
    };
    let [held, local] = [(); 2].map(|()| Session::connect(&url.parse().unwrap()).unwrap());
    let options = DatabaseOptions { data_dir: directory.path().into(), database_url: Some(url) };
    let other_instance = Database::open(&options).unwrap();
    let (database, runtime) = (Database::open(&options).unwrap(), create_runtime());
    let write = || runtime.block_on(database.transact(|store| store.record_nonce(rand::random())));
    // After a panic the server must stop first, because the runtime waits for the held commits.
    let server_input = server.stdin.take();
    set_standby("absent");
    let error = std::iter::repeat_with(write).find_map(Result::err).unwrap();
    assert!(error.to_string().contains("synchronous standby"), "{error}");
    assert!((0..50).all(|_| write() == Err(error.clone())));
    assert_eq!(runtime.block_on(database.check_health()), Err(error));
    assert_eq!(runtime.block_on(database.read_rows(|store| store.get_latest_rental_id())), Ok(0));
    let sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    assert_eq!(session.run_batch(sql), Ok(Some("1".into())));

    // This commit precedes a visible one in the serial order, so no serializable read of its row succeeds.
    let begin_sql = "BEGIN ISOLATION LEVEL SERIALIZABLE; LOCK identity IN ROW SHARE MODE";
    held.run_batch(&format!("{begin_sql}; SELECT * FROM lost_intervals")).unwrap();
    let insert_sql =
        "SET LOCAL synchronous_commit = local; INSERT INTO lost_intervals VALUES (1, 0, 0)";
    local.run_batch(&format!("{begin_sql}; {insert_sql}; COMMIT")).unwrap();
    let commit =
        thread::spawn(move || held.run_batch("UPDATE clock SET reconciled_at = 1; COMMIT"));
    while session.run_batch(sql) != Ok(Some("2".into())) {
        thread::sleep(Duration::from_millis(10));
    }
    let read =
        || runtime.block_on(other_instance.read_rows(|store| store.find_reconciliation_time()));
    assert_eq!(read(), Ok(None));
    let exclusive = runtime.block_on(other_instance.transact_exclusively(|_| Ok(())));
    assert!(exclusive.unwrap_err().to_string().contains("synchronous standby"));
    // More commits are held than an instance has connections.
    let writes =
        (0..20).map(|_| other_instance.transact(|store| store.record_nonce(rand::random())));
    assert!(runtime.block_on(join_all(writes)).iter().all(Result::is_err));
    assert_eq!(read(), Ok(None));

    set_standby("");
    commit.join().unwrap().unwrap();
    while write().is_err() {
        thread::sleep(Duration::from_millis(10));
    }

    // A held publication keeps the exclusive lock.
    set_standby("absent");
    let publish = || database.transact_exclusively(|store| store.record_nonce(rand::random()));
    while runtime.block_on(publish()).is_ok() {}
    assert_eq!(read(), Ok(Some(1)));
    let write =
        runtime.block_on(other_instance.transact(|store| store.record_nonce(rand::random())));
    assert!(write.unwrap_err().to_string().contains("synchronous standby"));
    set_standby("");
    drop(server_input);
    server.wait().unwrap();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn transaction_that_waits_for_the_exclusive_lock_lets_others_pass() {
    let fixture = Fixture::create_empty(Some(TestSchema::require()));
    let holder = Session::connect(&fixture.schema.as_ref().unwrap().url.parse().unwrap()).unwrap();
    holder.run_batch("BEGIN; LOCK identity IN ROW SHARE MODE").unwrap();
    let run = |locking| fixture.database.run_transaction(locking, Some(0), |_| Ok(()));
    thread::scope(|scope| {
        let exclusive = scope.spawn(|| run(Locking::Exclusive));
        let sql = "SELECT 1 FROM pg_locks WHERE relation = 'identity'::regclass AND NOT granted";
        while holder.run_batch(sql).unwrap().is_none() {
            thread::sleep(Duration::from_millis(10));
        }
        let result = run(Locking::Optimistic);
        holder.run_batch("COMMIT").unwrap();
        assert_eq!([result, exclusive.join().unwrap()], [Ok(()), Ok(())]);
    });
}

#[test]
fn transaction_waits_for_few_of_those_that_another_address_has_queued() {
    let (fixture, runtime, (sender, receiver)) =
        (Fixture::create_in_sqlite(), create_runtime(), mpsc::channel());
    let _guard = runtime.enter();
    let gate = Arc::new(std::sync::RwLock::new(()));
    let create_request = |address: &str| {
        let (address, sender, gate): (IpAddr, _, _) =
            (address.parse().unwrap(), sender.clone(), gate.clone());
        let transaction = fixture.database.transact(move |_| {
            drop(gate.read());
            sender.send(address.is_ipv4()).map_err(ApiError::internal)
        });
        Box::pin(run_for_client(Some(address.into()), transaction))
    };
    let closed_gate = gate.write().unwrap();
    let mut requests = Vec::from_iter(
        (0..MAX_COUNT_PER_CLIENT).map(|index| create_request(&format!("2001:db8::{index}"))),
    );
    requests.push(create_request("192.0.2.1"));
    assert!(requests.iter_mut().all(|request| request.now_or_never().is_none()));
    assert_eq!(create_request("2001:db8::1").now_or_never(), Some(Err(ApiError::TooManyRequests)));
    drop(closed_gate);
    // The first 200 are enough to show the order.
    requests.drain(200..MAX_COUNT_PER_CLIENT);
    assert!(runtime.block_on(join_all(requests)).iter().all(Result::is_ok));
    let index = receiver.try_iter().position(|is_other| is_other).unwrap();
    // One address can fill a batch, and delays the other by no more.
    assert_eq!(index, MAX_BATCH_LENGTH);
}

#[test]
fn request_that_exceeds_stripes_rate_limit_is_repeated() {
    use axum::http::StatusCode;

    let is_first = Arc::new(AtomicBool::new(true));
    let refusal = r#"{"error": {"code": "amount_too_small", "message": "small"}}"#;
    let routes =
        axum::Router::new().fallback(async move || match is_first.swap(false, Ordering::SeqCst) {
            true => (StatusCode::TOO_MANY_REQUESTS, "{}"),
            false => (StatusCode::BAD_REQUEST, refusal),
        });
    let (fixture, runtime) = (Fixture::create_empty(None), create_runtime());
    let storefront =
        create_storefront(fixture.database.clone(), start_stripe_mock(&runtime, routes));
    let result = runtime.block_on(storefront.stripe.unwrap().fetch_checkout("cs"));
    assert_eq!(result.err(), Some(ApiError::AmountTooSmall("small".into())));
}

#[test]
fn one_address_leaves_stripes_rate_limit_to_the_others() {
    let (fixture, runtime) = (Fixture::create_in_sqlite(), create_runtime());
    let (sender, mut sessions) = tokio::sync::mpsc::unbounded_channel();
    // No session is ever completed.
    let routes = axum::Router::new().fallback(async move |form: String| {
        sender.send(form.contains("subtitle")).unwrap();
        std::future::pending::<()>().await
    });
    let mut storefront =
        create_storefront(fixture.database.clone(), start_stripe_mock(&runtime, routes));
    storefront.trusted_proxies = vec![[127, 0, 0, 1].into()];
    let url = format!("{}/api/offers/{TITLE_ID}", serve_storefront(&runtime, storefront));
    runtime.block_on(async {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        for (address, scope, expected) in
            [("192.0.2.1", "film", false), ("192.0.2.2", "subtitle:fr", true)]
        {
            for _ in 0..5 {
                tokio::spawn(
                    client
                        .get(format!("{url}:{scope}/checkout"))
                        .header("x-forwarded-for", address)
                        .send(),
                );
            }
            let session = tokio::time::timeout(Duration::from_secs(60), sessions.recv()).await;
            assert_eq!(session, Ok(Some(expected)));
        }
    });
}
