# watch-sound-stops-pictures

**Found** by an independent check of the clients. Turning on MP2 sound leaves 11 pictures in 20 s.

**Cause.** By reading: the browser decodes only Layer III, and the page reopens with the sound again.

That reading was half wrong. Chromium 156 has a Layer II decoder, which refuses ffmpeg's default of 384 kbps for one channel, as the standard allows it to.

**Fix.** When the browser's error names the audio, the player mutes itself and reopens at once without sound, and the page says why.

**A bug on the way.** The button went by the `volumechange` event, which a reopening can cancel: 4 runs in 15 showed the wrong label.

**Test.** `viewers.Codecs`, which fails without the fix, and `tests/cases/viewers/watch-sound-stops-pictures.py`.

**Cost.** About a second of pictures at each try. Only Chromium was tried.
