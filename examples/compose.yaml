# One edge, from the image that ./run image builds. See docs/manual/your-site.md.
# Its files are in ./node, and belong to the user 65532.
services:
  edge:
    image: localhost/lockstep:0.5.0
    restart: unless-stopped
    # Decoders, multicast groups and lines are then the host's own.
    network_mode: host
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    volumes:
      - ./node:/etc/lockstep:ro
      - state:/var/lib/lockstep
    # Enough to play on time on a busy host.
    ulimits:
      rtprio: 20
      memlock: -1
    stop_grace_period: 15s
volumes:
  state:
