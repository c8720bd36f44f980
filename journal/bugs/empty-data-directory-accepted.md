# An empty `data_directory` is accepted

Joined to the configuration file's directory, an empty path named that directory, so the catalog was written there. An
empty `web_directory` and `archive --store` had the same fault. All are refused by name. Tests: `refuses_empty_paths` and
`empty_store_location_is_refused`.
