//! Decodes one transfer in the page. The page writes shard `index` at `index * SHARD_LENGTH` of the buffer.

const SHARD_LENGTH: usize = 1088;

#[unsafe(no_mangle)]
pub extern "C" fn allocate_buffer(length: usize) -> *mut u8 {
    vec![0; length].leak().as_mut_ptr()
}

/// Restores the missing ones of `count` original shards, which as many recovery shards follow.
///
/// # Safety
///
/// `shards` and `flags` are buffers of `2 * count` shards and bytes. A flag is 1 if its shard has arrived.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn restore_shards(shards: *mut u8, flags: *const u8, count: usize) {
    let shards = unsafe { std::slice::from_raw_parts_mut(shards, 2 * count * SHARD_LENGTH) };
    let flags = unsafe { std::slice::from_raw_parts(flags, 2 * count) };
    let list_shards = |first: usize| {
        let shards = shards.chunks(SHARD_LENGTH).skip(first).take(count).enumerate();
        shards.filter(move |(index, _)| flags[first + index] == 1)
    };
    let restored = reed_solomon_simd::decode(count, count, list_shards(0), list_shards(count));
    for (index, shard) in restored.expect("the page has received `count` shards") {
        shards[index * SHARD_LENGTH..][..SHARD_LENGTH].copy_from_slice(&shard);
    }
}
