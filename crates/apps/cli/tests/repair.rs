//! Repair of records that are damaged or deleted on the disks of running tabs.

mod support;

use std::{collections::BTreeMap, fs, path::PathBuf};

use blindcast_holder_core::store::parse_record_name;
use serde_json::Value;
use support::{Cluster, Upload, wait_until};

/// Uploads a raw file of pseudorandom bytes, and returns its content.
fn upload_raw_file(cluster: &Cluster, length_mib: usize) -> (Upload, Vec<u8>) {
    let mut content = vec![0; length_mib << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut content);
    fs::write(cluster.get_path("master.bin"), &content).unwrap();
    (cluster.upload_file(&cluster.get_path("master.bin"), &["--raw"]), content)
}

fn find_data_pack_id(cluster: &Cluster, upload: &Upload) -> String {
    let status = cluster.run_command(&["status", &upload.title_id]);
    let mut packs = status["packs"].as_array().unwrap().iter();
    packs.find(|pack| pack["is_parity"] == false).unwrap()["id"].as_str().unwrap().to_owned()
}

/// Returns the path and the content of each record of a pack.
fn read_records(cluster: &Cluster, pack_id: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = cluster.tabs.iter().flat_map(|tab| fs::read_dir(&tab.data_dir).unwrap());
    let read_record = |path: PathBuf| {
        parse_record_name(path.file_name()?.to_str()?)
            .filter(|pack| pack.id.to_string() == pack_id)?;
        fs::read(&path).ok().map(|record| (path, record))
    };
    entries.map(|entry| entry.unwrap().path()).filter_map(read_record).collect()
}

fn wait_for_intact_records(cluster: &Cluster, pack_id: &str, expected: &[u8]) {
    wait_until("the pack has three intact records and no other", || {
        let records = read_records(cluster, pack_id);
        records.len() >= 3 && records.values().all(|actual| actual == expected)
    });
}

/// Returns the number of helpers of each reconstruction that the router logged as complete.
fn list_helper_counts(cluster: &Cluster) -> Vec<u64> {
    let log = fs::read_to_string(&cluster.routers[0].log).unwrap();
    let entries = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    entries.filter_map(|entry| entry["fields"]["helper_count"].as_u64()).collect()
}

#[test]
fn several_tabs_reconstruct_a_pack_that_lost_every_record() {
    let environment =
        [("BLINDCAST_LOG", "warn,blindcast_router_repair=debug"), ("BLINDCAST_LOG_FORMAT", "json")];
    let cluster =
        Cluster::start_with(&["--routers=1", "--tabs=12", "--tab-quota-mib=64"], &environment);
    // With that quota each MiB is one pack, and 30 rows make three shares.
    let (upload, content) = upload_raw_file(&cluster, 30);
    let pack_id = find_data_pack_id(&cluster, &upload);
    let records = read_records(&cluster, &pack_id);
    records.keys().for_each(|path| fs::remove_file(path).unwrap());

    // The reads show the holders that their records are missing. The download may fail.
    cluster.create_command(&["download", &upload.link, "--output=early.bin"]).output().unwrap();
    wait_for_intact_records(&cluster, &pack_id, records.values().next().unwrap());
    assert_eq!(list_helper_counts(&cluster), [3]);
    let actual = fs::read(cluster.download_link(&upload.link, "repaired.bin")).unwrap();
    assert!(actual == content, "the download differs from the source");
}

#[test]
fn scrub_has_a_corrupt_record_replaced_although_no_peer_reads_it() {
    let cluster = Cluster::start(1, 4);
    let (upload, _) = upload_raw_file(&cluster, 1);
    let pack_id = find_data_pack_id(&cluster, &upload);
    let (path, expected) = read_records(&cluster, &pack_id).pop_first().unwrap();
    let mut corrupt = expected.clone();
    *corrupt.last_mut().unwrap() ^= 1;
    fs::write(path, corrupt).unwrap();
    wait_for_intact_records(&cluster, &pack_id, &expected);
}
