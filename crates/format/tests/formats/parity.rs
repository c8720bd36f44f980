use blindcast_format::{
    EncodedPack, ParityEncoder, Payload, Reconstruction, ReconstructionError, Stripe,
    StripeGeometry, encode_pack, get_parity_pack_length,
};
use proptest::prelude::*;

use crate::{create_config, create_pack_ref, generate_bytes};

/// Returns a stripe whose serials are its rows, and the content of each row.
fn create_stripe(chunk_lengths: &[usize], parity_count: usize) -> (Stripe, Vec<Payload>) {
    let create_pack = |(seed, length): (u64, &usize)| encode_pack(&[generate_bytes(seed, *length)]);
    let mut packs: Vec<EncodedPack> = (0..).zip(chunk_lengths).map(create_pack).collect();
    let length = get_parity_pack_length(packs.iter().map(|pack| pack.bytes.len() as u32));
    for parity_index in 0..parity_count {
        let mut encoder = ParityEncoder::new(parity_index, length);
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
    let packs: Vec<_> = stripe.list_packs().collect();
    let mut reconstruction = Reconstruction::new(stripe, packs[target_row].serial)?;
    for &row in input_rows {
        reconstruction.add_pack(packs[row].serial, &payloads[row])?;
    }
    reconstruction.finish()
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
        prop_assert_eq!(result, Err(ReconstructionError::Incomplete(1)));
    }
}

#[test]
fn wide_stripe_survives_as_many_losses_as_it_has_parity() {
    let (stripe, payloads) = create_stripe(&[300; 256], 12);
    let inputs: Vec<_> = (0..268).filter(|row| row % 23 != 0).collect();
    for target in (0..268).step_by(23) {
        assert_eq!(
            reconstruct_row(&stripe, &payloads, target, &inputs).as_ref(),
            Ok(&payloads[target])
        );
    }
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
fn reconstructs_modeled_payloads() {
    let (stripe, _) = create_stripe(&[500, 700], 1);
    let payloads: Vec<_> =
        stripe.list_packs().map(|pack| Payload::model(&pack.id, 0..pack.length)).collect();
    assert_eq!(reconstruct_row(&stripe, &payloads, 1, &[0, 2]).as_ref(), Ok(&payloads[1]));
}

#[test]
fn stripes_partition_the_packs_evenly() {
    let geometry =
        StripeGeometry { max_data_count: 128, parity_per_mille: 40, min_parity_count: 2 };
    let summarize = |count| -> Vec<_> {
        geometry
            .plan_stripes(count)
            .into_iter()
            .map(|plan| (plan.data, plan.parity_count))
            .collect()
    };
    assert_eq!(summarize(0), []);
    assert_eq!(summarize(1), [(0..1, 2)]);
    assert_eq!(summarize(128), [(0..128, 5)]);
    assert_eq!(summarize(129), [(0..64, 3), (64..129, 3)]);
    assert_eq!(StripeGeometry::DISABLED.plan_stripes(10), []);
}
