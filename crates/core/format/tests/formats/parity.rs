//! Stripe geometry, and reconstruction in one part or several.

use blindcast_format::{
    BlockRange, EncodedPack, PackSerial, ParityCode, ParityEncoder, Payload, Reconstruction,
    ReconstructionError, Stripe, StripeGeometry, assemble_pack, encode_pack,
    get_parity_pack_length, limit_pack_length,
};
use proptest::prelude::*;

use crate::{create_config, create_pack_ref, generate_bytes};

/// Returns a stripe whose serials are its rows, and the content of each row.
fn create_stripe(chunk_lengths: &[usize], parity_count: usize) -> (Stripe, Vec<Payload>) {
    let create_pack = |(seed, length): (u64, &usize)| encode_pack(&[generate_bytes(seed, *length)]);
    let mut packs: Vec<EncodedPack> = (0..).zip(chunk_lengths).map(create_pack).collect();
    let length = get_parity_pack_length(packs.iter().map(|pack| pack.bytes.len() as u32));
    let code = ParityCode { data_count: chunk_lengths.len(), parity_count };
    for parity_index in 0..parity_count {
        let mut encoder = ParityEncoder::new(code, parity_index, length);
        (0..chunk_lengths.len()).rev().for_each(|row| encoder.add_row(row, &packs[row].bytes));
        packs.push(encoder.finish());
    }
    let mut data: Vec<_> =
        packs.iter().enumerate().map(|(row, pack)| create_pack_ref(row, pack)).collect();
    let parity = data.split_off(chunk_lengths.len());
    (Stripe { data, parity }, packs.into_iter().map(|pack| Payload::Bytes(pack.bytes)).collect())
}

fn reconstruct_row(
    stripe: &Stripe,
    payloads: &[Payload],
    target_row: usize,
    input_rows: &[usize],
) -> Result<Payload, ReconstructionError> {
    let target = stripe.list_packs().nth(target_row).unwrap();
    let mut reconstruction =
        Reconstruction::new(stripe, &[target.serial], stripe.get_shard_blocks())?;
    for &row in input_rows {
        reconstruction.add_row(row, &payloads[row])?;
    }
    assemble_pack(target, &[reconstruction.finish()?[0].get_content().clone()])
}

/// Decodes all `lost_rows` in parts of `block_count` blocks, which it reads as verified slices.
fn reconstruct_in_parts(
    stripe: &Stripe,
    payloads: &[Payload],
    lost_rows: &[usize],
    block_count: u32,
) -> Vec<Payload> {
    let packs: Vec<_> = stripe.list_packs().collect();
    let targets: Vec<_> = lost_rows.iter().map(|row| packs[*row].serial).collect();
    let mut parts = vec![Vec::new(); targets.len()];
    for blocks in stripe.get_shard_blocks().split(block_count) {
        let mut reconstruction = Reconstruction::new(stripe, &targets, blocks).unwrap();
        for row in reconstruction.list_required_rows(|_| true).unwrap() {
            let (pack, blocks) = reconstruction.get_input(row);
            let range = blocks.to_byte_range(pack.length);
            reconstruction
                .add_row(row, &payloads[row].slice(range.start as usize..range.end as usize))
                .unwrap();
        }
        for (parts, part) in parts.iter_mut().zip(reconstruction.finish().unwrap()) {
            let pack = part.get_pack();
            parts.push(
                part.create_slice(pack.get_all_blocks())
                    .verify(&pack)
                    .unwrap()
                    .get_payload()
                    .clone(),
            );
        }
    }
    lost_rows
        .iter()
        .zip(parts)
        .map(|(row, parts)| assemble_pack(packs[*row], &parts).unwrap())
        .collect()
}

#[test]
fn one_read_in_parts_restores_all_lost_packs() {
    let lengths = prop::collection::vec(1usize..90_000, 6);
    let lost_rows = prop::sample::subsequence(Vec::from_iter(0..10), 1..=4).prop_shuffle();
    proptest!(create_config(100), |(lengths in lengths, lost_rows in lost_rows, block_count in 1u32..4)| {
        let (stripe, payloads) = create_stripe(&lengths, 4);
        let actual = reconstruct_in_parts(&stripe, &payloads, &lost_rows, block_count);
        prop_assert!(actual.iter().eq(lost_rows.iter().map(|row| &payloads[*row])));
    });
}

proptest! {
    #![proptest_config(create_config(400))]

    #[test]
    fn any_data_count_rows_reconstruct_any_other(
        (lengths, rows) in (prop::collection::vec(1usize..20_000, 1..12), 1usize..7).prop_flat_map(
            |(lengths, parity_count)| {
                let rows: Vec<_> = (0..lengths.len() + parity_count).collect();
                (Just(lengths), Just(rows).prop_shuffle())
            },
        ),
    ) {
        let data_count = lengths.len();
        let (stripe, payloads) = create_stripe(&lengths, rows.len() - data_count);
        let (&target, inputs) = rows.split_first().unwrap();
        for input_count in [data_count, inputs.len()] {
            let result = reconstruct_row(&stripe, &payloads, target, &inputs[..input_count]);
            prop_assert_eq!(result.as_ref(), Ok(&payloads[target]));
        }
        let result = reconstruct_row(&stripe, &payloads, target, &inputs[..data_count - 1]);
        prop_assert_eq!(result, Err(ReconstructionError::Incomplete));
    }
}

/// Reconstructs the first of `lost_rows` from the rows that the code selects, and returns their number.
fn reconstruct_first(stripe: &Stripe, payloads: &[Payload], lost_rows: &[usize]) -> Option<usize> {
    let target = stripe.list_packs().nth(lost_rows[0]).unwrap().serial;
    let reconstruction = Reconstruction::new(stripe, &[target], stripe.get_shard_blocks()).unwrap();
    let rows = reconstruction.list_required_rows(|row| !lost_rows.contains(&row))?;
    assert!(rows.iter().all(|row| !lost_rows.contains(row)));
    assert_eq!(
        reconstruct_row(stripe, payloads, lost_rows[0], &rows).as_ref(),
        Ok(&payloads[lost_rows[0]])
    );
    Some(rows.len())
}

#[test]
fn rejects_targets_and_blocks_outside_the_stripe() {
    let (stripe, _) = create_stripe(&[500, 10], 1);
    for (serial, start, end) in [(3, 0, 1), (0, 0, 2), (0, 1, 1)] {
        let result = Reconstruction::new(&stripe, &[PackSerial(serial)], BlockRange { start, end });
        assert_eq!(result.err(), Some(ReconstructionError::InvalidStripe));
    }
}

#[test]
fn wide_stripe_reads_one_group_for_a_single_loss() {
    let (stripe, payloads) = create_stripe(&[70; 228], 7);
    let count_inputs = |lost_rows: &[usize]| reconstruct_first(&stripe, &payloads, lost_rows);
    assert_eq!(count_inputs(&[100]), Some(76));
    assert_eq!(count_inputs(&[100, 0, 1, 227, 231]), Some(76));
    assert_eq!(count_inputs(&[229]), Some(76), "a local parity pack");
    assert_eq!(count_inputs(&[231]), Some(228), "a global parity pack");
    assert_eq!(count_inputs(&[100, 101]), Some(228));
    assert!(count_inputs(&[0, 1, 2, 100, 101, 200, 201]).is_some());
    assert_eq!(count_inputs(&[0, 1, 2, 3, 4, 5]), None);
}

#[test]
fn wide_stripe_survives_any_five_losses() {
    let (stripe, payloads) = create_stripe(&[70; 229], 7);
    // Rows at the edges of the groups, and the parity rows, are the hardest cases.
    let rows = [0, 1, 2, 3, 76, 77, 78, 152, 153, 228, 229, 230, 231, 232, 233, 234, 235];
    let strategy = prop::sample::subsequence(rows.to_vec(), 5).prop_shuffle();
    proptest!(create_config(300), |(lost_rows in strategy)| {
        prop_assert!(reconstruct_first(&stripe, &payloads, &lost_rows).is_some());
    });
}

#[test]
fn short_titles_get_shorter_packs() {
    let lengths =
        [0, 30 << 20, 600 << 20, 4000 << 20].map(|total| limit_pack_length(16 << 20, total) >> 20);
    assert_eq!(lengths, [4, 4, 8, 16]);
    assert_eq!(limit_pack_length(1 << 20, 0), 1 << 20);
}

#[test]
fn rejects_wrong_and_repeated_inputs() {
    let (stripe, mut payloads) = create_stripe(&[500, 500, 500], 2);
    let result = reconstruct_row(&stripe, &payloads, 0, &[1, 1]);
    assert!(matches!(result, Err(ReconstructionError::UnexpectedInput(_))));
    payloads.swap(1, 2);
    let result = reconstruct_row(&stripe, &payloads, 0, &[1, 2, 3]);
    assert!(matches!(result, Err(ReconstructionError::InvalidResult(_))));
}

#[test]
fn narrow_stripes_get_more_parity_only_without_an_archive() {
    let list_parity_counts = |has_archive| {
        [1, 2, 4, 7, 8, 77, 229].map(|data_count| {
            StripeGeometry::recommend(has_archive).plan_stripes(data_count)[0].parity_count
        })
    };
    assert_eq!(list_parity_counts(false), [2, 3, 4, 6, 7, 7, 7]);
    assert_eq!(list_parity_counts(true), [2, 2, 2, 2, 2, 4, 7]);
}

#[test]
fn stripes_partition_the_packs_evenly() {
    let geometry = StripeGeometry::default();
    let summarize = |count| -> Vec<_> {
        geometry
            .plan_stripes(count)
            .into_iter()
            .map(|plan| (plan.data, plan.parity_count))
            .collect()
    };
    assert_eq!(summarize(0), []);
    assert_eq!(summarize(1), [(0..1, 2)]);
    assert_eq!(summarize(229), [(0..229, 7)]);
    assert_eq!(summarize(257), [(0..128, 5), (128..257, 5)]);
    assert_eq!(StripeGeometry::DISABLED.plan_stripes(10), []);
}
