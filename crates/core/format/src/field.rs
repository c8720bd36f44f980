//! Arithmetic in GF(2^16), on the tables and SIMD kernels of `reed-solomon-simd`.
//!
//! In each 64-byte unit of a buffer, element `i` has its low byte at `i` and its high byte at
//! `32 + i`.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, tables, utils};

use crate::stripe::SHARD_ALIGNMENT;

const UNIT_LENGTH: usize = SHARD_ALIGNMENT as usize;

/// Units per kernel call, few enough to stay in the L1 cache.
const BATCH_UNIT_COUNT: usize = 128;

fn get_logarithm(value: u16) -> u16 {
    tables::get_exp_log().log[usize::from(value)]
}

pub(crate) fn multiply(left: u16, right: u16) -> u16 {
    let tables = tables::get_exp_log();
    if right == 0 { 0 } else { tables::mul(left, get_logarithm(right), &tables.exp, &tables.log) }
}

/// `value` must not be 0.
pub(crate) fn invert(value: u16) -> u16 {
    tables::get_exp_log().exp[usize::from(GF_MODULUS - get_logarithm(value))]
}

/// Adds `factor` times `input`, padded with zeros, to `sum`, whose length is a multiple of 64.
pub(crate) fn add_product(sum: &mut [u8], factor: u16, input: &[u8]) {
    if factor == 0 {
        return;
    }
    let (engine, logarithm) = (DefaultEngine::new(), get_logarithm(factor));
    let mut buffer = [[0; UNIT_LENGTH]; BATCH_UNIT_COUNT];
    let sum_batches = sum.as_chunks_mut().0.chunks_mut(BATCH_UNIT_COUNT);
    for (sum, input) in sum_batches.zip(input.chunks(BATCH_UNIT_COUNT * UNIT_LENGTH)) {
        let product = &mut buffer[..input.len().div_ceil(UNIT_LENGTH)];
        let (content, padding) = product.as_flattened_mut().split_at_mut(input.len());
        content.copy_from_slice(input);
        padding.fill(0);
        engine.mul(product, logarithm);
        utils::xor(&mut sum[..product.len()], product);
    }
}
