# Legs from two muxers of one encoder repeated pictures at each change

**Found** by an independent check, whose report follows. `tests/cases/inputs/tee-legs-repeat-pictures.py` shows it.

One ffmpeg that feeds an RTP leg and a RIST or SRT leg (default settings) makes edges play 42 to 46 pictures twice at each change of leg (97e32fb).

Promise: B2 and FRAME-1; docs/inputs-outputs.md: "Legs of any kinds are lined up by their content", "When the faster one dies, it goes on from where
that ended", "Pictures that have passed in the last 10 s are dropped".

How it shows: `ffmpeg ... -f tee "[f=rtp_mpegts]rtp://…|[f=mpegts]rist://…"` (or two outputs of one ffmpeg), the plain way to send both. The legs have the same pictures
with the same PTS and DTS. The source logs "carries another stream, so it is only a fallback". When the RTP leg drops out for 300 ms the edge steps back, 292->247, under new
frame numbers. When it returns, 60 pictures are skipped. With SRT at 120 ms one picture repeats at a change; at 800 ms, 31. The encoder's mere end replays its last 45 pictures,
and with SRT listed first each restart of the encoder replays 1 to 5.

Cause: a picture's identity is the hash of its first packet's *payload* (core/input/picture_finder.cpp:25, core/ts/repeat_guard.cpp:38). rtp_mpegts writes a PCR with every picture, mpegts
with every sixth, so that payload is 176 bytes on one leg and 184 on the other. Kinship::compare (kinship.cpp) then takes the legs for strangers, and the repeat guard sees new pictures. A hash
of a fixed prefix of the PES would match. Not tried: two sources, or a second sender, fed in this way.

How often: 6 of 6 runs. Control (`pcr_period=1` on the mpegts leg) 2 of 2 pass. Load 20 on 32 cores.

**Fix.** The legs and the guard against repeats name a picture by its first 176 bytes, which a packet holds with a PCR or without (`ts::picture_hash`).

**Test.** `PictureFinder.KnowsAPictureWhetherOrNotAPcrSharesItsFirstPacket` fails without the fix.

**Cost.** None is known.

**Left.** Such legs have different datagrams, so neither fills the other's holes. A muxer that puts more than a PCR into that packet's adaptation field still names its pictures otherwise.
Two sources that are fed in this way were not tried.
