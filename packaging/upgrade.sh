# The steps with which packaging/test upgrades a deployment of an earlier release.

# 0.1.0 has no packaged tab, and does not record its links in the catalog.
is_first_release() {
  [[ $(dpkg-deb --field "$previous_package" Version) == 0.1.0 ]]
}

start_previous_release() {
  cp "$previous_package" previous.deb
  for name in "${machines[@]}"; do run_on "$name" 'apt-get install --yes -qq ./previous.deb >/dev/null'; done
  start_first_router
  for name in router1 router2; do run_on $name 'systemctl enable --quiet --now blindcast-router'; done
  run_on router0 'blindcast routers wait --count 3; blindcast dashboard | cut -d "#" -f 2 >token'
  if is_first_release; then start_tabs; else start_tabs 5; fi
}

grant_links() {
  for file in screener-link unopened-link revoked-link; do
    run_on films "blindcast --json grant $(<title) --expires 1d" | get_field link >$file
  done
  run_on films "blindcast revoke $(<title) --link '$(<revoked-link)' >/dev/null"
}

upgrade_deployment() {
  run_on router0 'blindcast catalog backup --output catalog.backup; dpkg-deb --extract blindcast.deb new'
  run_on films 'new/usr/bin/blindcast storefront-backup --data-dir /var/lib/blindcast-storefront --output storefront.sqlite
    new/usr/bin/blindcast verify-store /srv/tab-0 >tab.json'
  run_on router0 'new/usr/bin/blindcast catalog verify catalog.backup --inventory tab.json \
    --store "$(sed -n s/^STORE=//p /etc/blindcast/archive.env)"'
  # Only this release's storefront compensates rentals for the routers' outage.
  run_on films 'sh -e install; systemctl restart blindcast-storefront'
  run_on films 'systemctl stop "blindcast-tab-*"'
  for name in "${routers[@]}"; do run_on "$name" 'systemctl stop blindcast-router blindcast-archive "blindcast-tab*"'; done
  for name in "${routers[@]}"; do run_on "$name" 'sh -e install'; done
  run_on router0 'systemctl start blindcast.target'
  start_other_routers
  run_on router0 'blindcast archives list'
  wait_for_packaged_holders
  start_tabs 7
}

is_link_revoked() {
  [[ $(run_on films "blindcast download - --output denied.mp4 <$1 2>&1") == *revoked* ]]
}

check_earlier_links() {
  check_download screener-link
  check_download rental-link
  check_rental
  is_link_revoked revoked-link
  run_on films 'blindcast --json upload film.mp4 --no-renditions' | grep '"new_chunk_count":0' >/dev/null
}

check_member_removal() {
  run_on router0 "blindcast member remove $(<key)"
  check_download screener-link
  check_rental
  if is_first_release; then
    is_link_revoked unopened-link
    run_on router0 "blindcast member remove $(<key) --trust-key"
  fi
  check_download unopened-link
}
