# An ordinary evening raised a capacity alert

Found by an independent model-run test of the operator's tools. With one archived title of 8 MiB on over 100 GB of quota,
closing tabs fired `BlindcastCapacityDeclining`.

Cause: the forecast extrapolated the headroom in bytes. That was almost the whole quota, so it measured only departures.

Fix: it extrapolates the headroom's share of the quota, and takes no sample without tabs. Extrapolating only the growth of
unarchived bytes would miss departures that do endanger a catalog.

Cost: a steady loss of tabs is forecast later than before. The same report saw `BlindcastRepairBacklog` pending once with
two tabs left, which is unchanged.

Test: `archive::departures_forecast_exhaustion_only_if_the_packs_fill_much_of_the_quota`.
