# Debian machines under systemd-nspawn, on a bridge in the caller's own network namespace.
# The caller sets $directory, and calls stop_machines before it removes that.

base_root=${BLINDCAST_BASE_ROOT:-$repository/target/debian-root}
machines=(router0 router1 router2 films)
declare -A supervisor_pids init_pids

get_address() {
  awk -v name="$1.example.org" '$2 == name { print $1 }' "$directory/hosts"
}

# Needs the network, so it runs before the namespace is created.
create_base_root() {
  [[ -d $base_root ]] && return
  rm -rf "$base_root.partial"
  debootstrap --variant=minbase --include=systemd-sysv,dbus,iproute2,ca-certificates,curl \
    bookworm "$base_root.partial" >/dev/null
  systemd-nspawn --quiet --register=no --keep-unit --directory "$base_root.partial" \
    apt-get install --yes --quiet --no-install-recommends ffmpeg nginx >/dev/null
  mv "$base_root.partial" "$base_root"
}

create_machines() {
  mount -t cgroup2 none /sys/fs/cgroup
  cgroup=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/blindcast-test-$$
  ip link add machines up type bridge
  echo "127.0.0.1 localhost" >"$directory/hosts"
  for index in "${!machines[@]}"; do
    echo "10.231.0.$((10 + index)) ${machines[index]}.example.org" >>"$directory/hosts"
  done
  for name in "${machines[@]}"; do
    mkdir -p "$cgroup/$name" "$directory/$name"/{root,upper,work}
    mount -t overlay none "$directory/$name/root" \
      -o "lowerdir=$base_root,upperdir=$directory/$name/upper,workdir=$directory/$name/work"
    cp "$directory/hosts" "$directory/$name/root/etc/hosts"
    : >"$directory/$name/root/etc/machine-id"
    boot_machine "$name"
  done
}

boot_machine() {
  (
    echo $BASHPID >"$cgroup/$1/cgroup.procs"
    exec systemd-nspawn --quiet --boot --register=no --keep-unit --console=read-only \
      --machine "$1" --directory "$directory/$1/root" --network-bridge machines \
      --bind "$directory/shared:/shared" &>"$directory/$1.console"
  ) &
  supervisor_pids[$1]=$!
  wait_until "$1 has booted" is_booted "$1"
  run_on "$1" "ip address add $(get_address "$1")/24 dev host0; ip link set host0 up"
}

is_booted() {
  init_pids[$1]=$(pgrep --parent "${supervisor_pids[$1]}" --exact systemd) &&
    run_on "$1" 'systemctl is-active multi-user.target' &>/dev/null
}

shut_down_machine() {
  kill "${supervisor_pids[$1]}" && wait "${supervisor_pids[$1]}" || true
  unset "supervisor_pids[$1]"
  find "$cgroup/$1" -mindepth 1 -depth -type d -delete
  echo "$(sed 's/\</-/g' "$cgroup/$1/cgroup.subtree_control")" >"$cgroup/$1/cgroup.subtree_control"
}

stop_machines() {
  for name in "${!supervisor_pids[@]}"; do
    shut_down_machine "$name"
  done
  find "$cgroup" -depth -type d -delete
  umount "$directory"/*/root
}

# Runs a script as root on a machine, in its /shared directory.
run_on() {
  nsenter --all --target "${init_pids[$1]}" env -i HOME=/root PATH=/usr/sbin:/usr/bin \
    bash -euo pipefail -c "cd /shared; $2"
}

wait_until() {
  for _ in {1..240}; do
    "${@:2}" && return
    sleep 0.5
  done
  echo "timed out waiting until $1" >&2
  return 1
}
