#include "core/source/sound_match.h"

#include <gtest/gtest.h>

#include "core/base/codec.h"
#include "core/base/random.h"

namespace lockstep {
namespace {

/// Bytes a second, as of 64 kbps.
constexpr size_t kSoundRate = 8000;

Bytes noise(std::uint64_t seed) {
  Random random(seed);
  Bytes sound(40 * kSoundRate);
  for (std::uint8_t& byte : sound) byte = random.below(256);
  return sound;
}

/// Muxes the sound from `from` to `until` into frames of so many packets, which come `lag` later.
void mux_sound(const Bytes& sound, Duration from, Duration until, Duration lag, int packets,
               const std::function<void(LocalTime, ByteView)>& add) {
  for (size_t place = from / 1s * kSoundRate; place < until / 1s * kSoundRate;) {
    const LocalTime time{from_seconds(static_cast<double>(place) / kSoundRate) + lag};
    Bytes frame;
    for (int packet = 0; packet < packets; ++packet) {
      const Bytes head = packet == 0 ? Bytes{0x47, 0x41, 0, 0x10, 0, 0, 1, 0xc0, 0, 0, 0x80, 0, 0}
                                     : Bytes{0x47, 0x01, 0, 0x10};
      const size_t size = ts::kPacketBytes - head.size();
      Writer(frame).raw(head);
      Writer(frame).raw(ByteView(sound).subspan(place, size));
      place += size;
    }
    add(time, frame);
  }
}

/// The feed is heard from `heard_from` until its end at 20 s.
bool is_told_apart(const Bytes& own, Duration lag, Duration heard_from) {
  SoundMatch match;
  mux_sound(noise(1), heard_from, 20s, 0s, 16, std::bind_front(&SoundMatch::add_feeds, &match));
  mux_sound(own, 0s, 21s - lag, lag, 5, std::bind_front(&SoundMatch::add_own, &match));
  return match.is_told_apart(LocalTime{20s});
}

TEST(SoundMatch, KnowsTheFeedsSoundInOtherFramesAtAnyLag) {
  for (const Duration lag : {0s, 3s, 10s}) EXPECT_FALSE(is_told_apart(noise(1), lag, 0s));
}

TEST(SoundMatch, TellsOtherSoundApart) { EXPECT_TRUE(is_told_apart(noise(2), 3s, 0s)); }

TEST(SoundMatch, WaitsForAnInputThatMayLagBehindAllThatItHasHeardOfTheFeed) {
  EXPECT_FALSE(is_told_apart(noise(1), 8s, 17s));
}

TEST(SoundMatch, TakesASilenceForNoProof) {
  EXPECT_FALSE(is_told_apart(Bytes(40 * kSoundRate), 0s, 0s));
}

}  // namespace
}  // namespace lockstep
