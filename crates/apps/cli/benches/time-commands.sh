#!/usr/bin/env bash
# Times each client command on a local cluster, with an 8 Mbit/s H.264 film of each given length.
# Usage: time-commands.sh BLINDCAST MINUTES...
# TMPDIR needs about 7 times the size of the longest film, which is 60 MB a minute.
set -euo pipefail

blindcast=$(realpath "$1")
shift
directory=$(mktemp -d)
cd "$directory"
"$blindcast" cluster --routers 3 --tabs 12 --tab-quota-mib 8192 --data-dir cluster >cluster.log 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
export BLINDCAST_CONFIG=$directory/cluster/client.toml

# Runs a command with its output in reply.json. Prints wall time, CPU time and peak memory.
time_command() {
  local label=$1
  shift
  /usr/bin/time -o time.txt -f '%e %U %S %M' "$blindcast" --json "$@" >reply.json 2>error.txt ||
    { cat error.txt >&2 && return 1; }
  awk -v label="$label" '{ printf "%-13s %6.2f s %6.1f CPU-s %4d MiB\n", label, $1, $2 + $3, $4 / 1024 }' time.txt
}

get_field() {
  sed -E "s/.*\"$1\":\"([^\"]*)\".*/\1/" reply.json
}

ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=24,noise=c0s=40:c0f=t -f lavfi -i sine=r=48000 -t 12 \
  -c:v libx264 -preset superfast -g 48 -sc_threshold 0 -b:v 8M -maxrate 8M -bufsize 2M -c:a aac loop.mp4
until [[ -e cluster/cluster.json ]]; do kill -0 "$cluster_pid" && sleep 0.1 || exit 1; done

for minutes in "$@"; do
  ffmpeg -v error -y -stream_loop $((minutes * 5 - 1)) -i loop.mp4 -c copy film.mp4
  echo "== $minutes min, $(($(stat -c %s film.mp4) / 1000000)) MB"
  time_command upload upload film.mp4
  title_id=$(get_field title_id) link=$(get_field link)
  time_command 'upload again' upload film.mp4
  time_command grant grant "$title_id" --chapter 1
  time_command list list
  time_command status status "$title_id"
  time_command seek seek "$link" --time $((minutes * 30)) --output out.mp4
  for extension in mp4 mkv; do
    time_command "download $extension" download "$link" --output "out.$extension"
    rm "out.$extension"
  done
  time_command delete delete "$title_id"
  time_command 'upload raw' upload --raw film.mp4
  title_id=$(get_field title_id) link=$(get_field link)
  time_command 'download raw' download "$link" --output out.bin
  cmp film.mp4 out.bin
  rm out.bin
  "$blindcast" delete "$title_id" >/dev/null
done
