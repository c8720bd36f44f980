//! The erasure code of a stripe: a Cauchy Reed-Solomon code with local groups (a pyramid code).
//!
//! Row `j` of the Cauchy matrix has the coefficient `1 / (i ^ (0x8000 + j))` in GF(2^16) for data
//! pack `i`. In a wide stripe, row 0 is split into one local parity pack per group of consecutive
//! data packs, so that a single loss is reconstructed from its group alone. The other rows are the
//! global parity packs. Any loss of one pack more than there are global ones is recoverable, and
//! so are most larger losses, up to the number of parity packs.

use crate::field;

/// Data packs per local group. A fast tab downloads this many packs in about half a minute.
const MAX_GROUP_LENGTH: usize = 80;

/// A stripe is split into groups only as far as this many parity packs remain global.
const MIN_GLOBAL_PARITY_COUNT: usize = 3;

/// Rows number the data packs from 0, then the local parity packs, and then the global ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParityCode {
    pub data_count: usize,
    pub parity_count: usize,
}

impl ParityCode {
    pub fn get_group_count(&self) -> usize {
        let max_count = self.parity_count.saturating_sub(MIN_GLOBAL_PARITY_COUNT);
        self.data_count.div_ceil(MAX_GROUP_LENGTH).min(max_count).max(1)
    }

    /// Returns the last data pack that contributes to a parity pack.
    pub fn find_last_column(&self, parity_index: usize) -> Option<usize> {
        let row = self.data_count + parity_index;
        (0..self.data_count).rfind(|column| self.get_coefficient(row, *column) != 0)
    }

    /// Returns whether the other rows that `is_known` accepts determine `target_row`.
    pub fn is_recoverable(&self, target_row: usize, is_known: impl Fn(usize) -> bool) -> bool {
        // No sum of the parity rows cancels `parity_count` data packs of one group and keeps another.
        let group_count = self.get_group_count();
        let find_group = |column| column * group_count / self.data_count;
        let mut unknown_neighbors = (0..self.data_count).filter(|column| {
            *column != target_row
                && find_group(*column) == find_group(target_row)
                && !is_known(*column)
        });
        unknown_neighbors.nth(self.parity_count).is_none()
            && self.solve(target_row, |row| row != target_row && is_known(row)).is_some()
    }

    /// Returns the factor of data pack `column` in `row`.
    pub(crate) fn get_coefficient(&self, row: usize, column: usize) -> u16 {
        let Some(parity_index) = row.checked_sub(self.data_count) else {
            return u16::from(row == column);
        };
        let group_count = self.get_group_count();
        if parity_index < group_count && column * group_count / self.data_count != parity_index {
            return 0;
        }
        let cauchy_row = (parity_index + 1).saturating_sub(group_count);
        field::invert((0x8000 + cauchy_row as u16) ^ column as u16)
    }

    /// Returns known parity rows and nonzero weights whose sum agrees with `target_row` on every
    /// unknown data pack, or `None` if there are none. Local rows take precedence.
    pub(crate) fn solve(
        &self,
        target_row: usize,
        is_known: impl Fn(usize) -> bool,
    ) -> Option<Vec<(usize, u16)>> {
        let parity_rows: Vec<_> = (self.data_count..self.data_count + self.parity_count)
            .filter(|row| is_known(*row))
            .collect();
        let create_equation = |column| {
            parity_rows
                .iter()
                .chain([&target_row])
                .map(|row| self.get_coefficient(*row, column))
                .collect()
        };
        let mut equations: Vec<Vec<u16>> =
            (0..self.data_count).filter(|column| !is_known(*column)).map(create_equation).collect();
        // Gauss-Jordan elimination. Each equation ends with its constant.
        let mut pivot_rows = Vec::new();
        for (variable, parity_row) in parity_rows.iter().enumerate() {
            let rank = pivot_rows.len();
            let Some(index) =
                (rank..equations.len()).find(|index| equations[*index][variable] != 0)
            else {
                continue;
            };
            equations.swap(rank, index);
            let inverse = field::invert(equations[rank][variable]);
            let pivot: Vec<_> =
                equations[rank].iter().map(|value| field::multiply(*value, inverse)).collect();
            for equation in &mut equations {
                let factor = equation[variable];
                for (value, pivot_value) in equation.iter_mut().zip(&pivot) {
                    *value ^= field::multiply(*pivot_value, factor);
                }
            }
            equations[rank] = pivot;
            pivot_rows.push(*parity_row);
        }
        let constants = equations.iter().map(|equation| equation[parity_rows.len()]);
        let is_consistent = constants.clone().skip(pivot_rows.len()).all(|constant| constant == 0);
        is_consistent.then(|| {
            pivot_rows.into_iter().zip(constants).filter(|(_, weight)| *weight != 0).collect()
        })
    }
}
