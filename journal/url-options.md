# Other programs' URL options

URLs are pasted from ffmpeg, srt-live-transmit and librist's tools, so 0.2.0 took their tuning options and dropped them. A user who wrote
`reorder-buffer=150` had half of a bonded feed sent twice, and `lockstep check` called the URL valid.

Refusing them all would have stopped nodes whose URLs worked. So the rule is that an option has its documented effect wherever that can be
built, and is refused by name only where its value asks for something that a node does not do. The lists were those of
`ffmpeg -h protocol=...` (5.1), librist's `urlparam.h` and `ristsender --help-url`, and libsrt's `socketoptions.hpp`.

| | now has its effect | holds anyway, and its other values are refused | refused |
| --- | --- | --- | --- |
| UDP, RTP | `buffer_size`, `rcvbuf`, `sndbuf`, `fifo_size`, `reuse`, `broadcast`, `mcloop`, `timeout`, `fec` | `overrun_nonfatal`, `listen`, `connect`, `multicast`, `write_to_source`, `max_delay`, `reorder_queue_size` | RTCP's ports, `block`, `udplite_coverage` |
| RIST | `buffer-min`, `return-bandwidth`, `reorder-buffer`, `rtt`, `rtt-min`, `rtt-max`, `min-retries`, `max-retries`, `congestion-control`, `timing-mode`, `session-timeout`, `keepalive-interval`, `virt-src-port`, `virt-dst-port`, `fifo_size` | `overrun_nonfatal`, `verbose-level`, `log_level`, `compression`, `multiplex-mode` | `username`, `password`, `timing-mode=2`, `aes-type=192`, `stream-id`, `rtp-timestamp` and the like |
| SRT | All of libsrt 1.5.1's already had. ffmpeg's default `snddropdelay=-2` is now taken | `transtype`, `tsbpd`, `messageapi`, `enforced_encryption`, `listen_timeout` | `groupconnect`, `groupminstabletimeo`, `cryptomode`, `maxrexmitbw`, `mode=rendezvous` |

Some needed a choice.

- librist documents `return-bandwidth` and `min-retries`, and its source does nothing with either. Ours follow the documents.
- An option for the other end, such as `reorder-buffer` on an output or `timeout` on a UDP output, does nothing in its makers' programs either. It is taken, since users give both ends one URL.
- `weight` shares a feed among the paths of one URL. Ours has one path, which gets all of it at any weight. `burst_bits` and `flush_packets` also hold at any value.
- ffmpeg ends at a `timeout`. A node would only open the port again, and lose what came meanwhile. So it reports the input as failed, and stays open.
- `bitrate` turns on pacing by the feed's own rate. A fixed rate below a keyframe's would make frames late.
- `max_delay` is the longest that ffmpeg waits for a missing datagram, and we wait 50 ms. Waiting longer would delay feeds whose URLs have ffmpeg's usual 500 ms.
