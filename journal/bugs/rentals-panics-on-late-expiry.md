# Rentals panics on late expiry

Found by an independent model-run test of the storefront. `rentals` panicked on an expiry after the year 9999.

**Cause.** RFC 3339 has no such year, and `to_string` panics on the error.

**Fix.** Such a time is shown as "after 9999".

**Cost.** None.

**Test.** `formats_times_on_both_sides_of_the_year_10000`.
