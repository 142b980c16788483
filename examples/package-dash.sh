#!/bin/sh
# Packages an edge's feed as fMP4 segments, with a DASH manifest and HLS playlists, and does not
# transcode. Serve FOLDER with any web server: players open manifest.mpd or master.m3u8.
#
#   package-dash.sh http://127.0.0.1:8080/TOKEN/live.ts FOLDER
#
# It takes H.264 with AAC; for HEVC, change avc1 to hvc1. It ends when the edge does, so run it
# under systemd with Restart=always.
set -eu

mkdir -p "$2"
# Names carry the start time, so that after a restart no cache serves the last run's segments.
run=$(date +%s)
exec ffmpeg -nostdin -loglevel warning -analyzeduration 2M -i "$1" \
  -map 0:v:0 -map '0:a:0?' -codec copy -tag:v avc1 -tag:a mp4a \
  -f dash -dash_segment_type mp4 -seg_duration 2 -window_size 6 -extra_window_size 6 \
  -use_timeline 1 -hls_playlist 1 \
  -init_seg_name "$run-\$RepresentationID\$-init.mp4" \
  -media_seg_name "$run-\$RepresentationID\$-\$Number\$.m4s" \
  "$2/manifest.mpd"
