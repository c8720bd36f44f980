//! The disk store across restarts, crashes and damage.

use std::{fs, path::Path};

use blindcast_format::{BLOCK_LENGTH, BlockRange, ClusterId, PackRef, PackSerial, encode_pack};
use blindcast_holder::{Inventory, InventoryCheck, Location, PackStore, Store, StoreError};
use blindcast_holder_core::store::{CLUSTER_NAME, IDENTITY_NAME, format_record_name};
use blindcast_protocol::Priority;
use bytes::Bytes;
use tempfile::TempDir;

const CLUSTER: ClusterId = ClusterId([5; 16]);

fn create_pack(serial: u8) -> (PackRef, Bytes) {
    let encoded = encode_pack(&[vec![serial; 70_000], vec![0; 10]]);
    let length = encoded.bytes.len() as u32;
    (PackRef { serial: PackSerial(serial.into()), id: encoded.id, length }, encoded.bytes)
}

async fn open_store(directory: &Path) -> anyhow::Result<(PackStore, Inventory)> {
    let location = Location::open_directory(directory)?;
    PackStore::open(location, InventoryCheck::Content, rand::random()).await
}

async fn get_open_error(directory: &Path) -> String {
    format!("{:#}", open_store(directory).await.err().expect("the store must not open"))
}

/// Returns a store with the packs 1 to 3.
async fn create_filled_store() -> (TempDir, PackStore, Inventory) {
    let directory = TempDir::new().unwrap();
    let (store, inventory) = open_store(directory.path()).await.unwrap();
    store.bind_cluster(CLUSTER).await.unwrap();
    for (pack, bytes) in (1..=3).map(create_pack) {
        store.write_pack(pack, bytes).await.unwrap();
    }
    (directory, store, inventory)
}

/// Flips the last bit of pack 1 and truncates pack 2.
fn damage_records(directory: &Path) {
    let get_path = |serial| directory.join(format_record_name(&create_pack(serial).0));
    let mut record = fs::read(get_path(1)).unwrap();
    *record.last_mut().unwrap() ^= 1;
    fs::write(get_path(1), record).unwrap();
    fs::File::options().write(true).open(get_path(2)).unwrap().set_len(20_000).unwrap();
}

#[tokio::test]
async fn keeps_identity_cluster_and_content_across_restart() {
    let (directory, store, first) = create_filled_store().await;
    store.delete_pack(create_pack(2).0).await.unwrap();
    // Archives of the first release also stored manifests.
    fs::write(directory.path().join(format!("{}.manifest", "01".repeat(32))), "BCMANI").unwrap();
    drop(store);
    let (store, second) = open_store(directory.path()).await.unwrap();
    assert_eq!(second.identity.get_public_key(), first.identity.get_public_key());
    assert_eq!(second.cluster, Some(CLUSTER));
    assert_eq!(second.packs, [create_pack(1).0, create_pack(3).0]);
    let (pack, bytes) = create_pack(3);
    let slice = store.read_slice(pack, pack.get_all_blocks(), Priority::Seek).await.unwrap();
    assert_eq!(slice.payload.as_bytes(), Some(&bytes));
}

#[tokio::test]
async fn refuses_second_process() {
    let (directory, _store, _) = create_filled_store().await;
    assert!(get_open_error(directory.path()).await.contains("another process holds its lock"));
}

#[tokio::test]
async fn stores_nothing_for_bytes_of_another_pack() {
    let (directory, store, _) = create_filled_store().await;
    let result = store.write_pack(create_pack(4).0, create_pack(5).1).await;
    assert!(matches!(result, Err(StoreError::Invalid(_))));
    assert!(!directory.path().join(format_record_name(&create_pack(4).0)).exists());
}

#[tokio::test]
async fn lists_damaged_records_and_deletes_interrupted_writes_at_start() {
    let (directory, store, _) = create_filled_store().await;
    drop(store);
    damage_records(directory.path());
    let staging_path = directory.path().join(format_record_name(&create_pack(4).0) + "#1");
    let foreign_path = directory.path().join("notes#1");
    fs::write(&staging_path, b"partial").unwrap();
    fs::write(&foreign_path, b"not ours").unwrap();
    let (_, inventory) = open_store(directory.path()).await.unwrap();
    assert_eq!(inventory.packs, [create_pack(3).0]);
    assert_eq!(inventory.damaged_packs, [create_pack(1).0, create_pack(2).0]);
    assert!(!staging_path.exists());
    assert!(foreign_path.exists());
}

#[tokio::test]
async fn serves_intact_blocks_of_damaged_record_until_it_is_replaced() {
    let (directory, store, _) = create_filled_store().await;
    damage_records(directory.path());
    for (pack, bytes) in [1, 2].map(create_pack) {
        let result = store.read_slice(pack, BlockRange { start: 4, end: 5 }, Priority::Seek).await;
        assert!(matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
        let slice =
            store.read_slice(pack, BlockRange { start: 0, end: 1 }, Priority::Seek).await.unwrap();
        assert_eq!(slice.payload.as_bytes(), Some(&bytes.slice(..BLOCK_LENGTH as usize)));
        store.write_pack(pack, bytes).await.unwrap();
        store.read_slice(pack, pack.get_all_blocks(), Priority::Seek).await.unwrap();
    }
}

#[tokio::test]
async fn keeps_record_after_read_beyond_its_end() {
    let (_directory, store, _) = create_filled_store().await;
    let (pack, _) = create_pack(1);
    assert!(store.read_slice(pack, BlockRange { start: 4, end: 9 }, Priority::Seek).await.is_err());
    assert!(store.read_slice(pack, BlockRange { start: 4, end: 5 }, Priority::Seek).await.is_ok());
}

#[tokio::test]
async fn leaves_store_of_another_version_or_unknown_cluster_unchanged() {
    let (directory, store, _) = create_filled_store().await;
    drop(store);
    damage_records(directory.path());
    fs::remove_file(directory.path().join(CLUSTER_NAME)).unwrap();
    assert!(get_open_error(directory.path()).await.contains("3 packs but no cluster file"));
    fs::write(directory.path().join(IDENTITY_NAME), b"BCIDEN\x09\x00").unwrap();
    assert!(get_open_error(directory.path()).await.contains("unsupported store version 9"));
    assert!(directory.path().join(format_record_name(&create_pack(1).0)).exists());
}

#[tokio::test]
async fn restores_a_damaged_prefix_at_a_read_and_at_start() {
    let (directory, mut store, _) = create_filled_store().await;
    let (pack, bytes) = create_pack(1);
    let path = directory.path().join(format_record_name(&pack));
    let expected = fs::read(&path).unwrap();
    // The tag, the version, and the hash of the last block.
    for offset in [0, 6, expected.len() - bytes.len() - 1] {
        let mut damaged = expected.clone();
        damaged[offset] ^= 1;
        fs::write(&path, &damaged).unwrap();
        store.read_slice(pack, BlockRange { start: 0, end: 1 }, Priority::Seek).await.unwrap();
        assert!(fs::read(&path).unwrap() == expected, "offset {offset}");
        fs::write(&path, &damaged).unwrap();
        drop(store);
        let inventory;
        (store, inventory) = open_store(directory.path()).await.unwrap();
        assert_eq!(inventory.packs.len(), 3);
        assert!(fs::read(&path).unwrap() == expected, "offset {offset}");
    }
}
