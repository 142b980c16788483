#include "core/feed/frame_seal.h"

#include "core/feed/shorthand.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep frame";

/// Ends a sealed frame, and does not count itself.
using TrailerSize = std::uint16_t;

struct Seal {
  FrameNumber number = 0;
  DatagramNumber first_datagram = 0;
  std::uint64_t first_packet = 0;
  std::uint32_t stamp = 0;
  FeedTime capture{};
  Millis16 latency{};
  UtcTime capture_utc{};
  FrameTraits traits;
  RunId run{};
  std::uint64_t previous = 0;
  Bytes marks;
  Bytes opening;
  bool is_in_shorthand = false;
  LogRank bound_by;

  static auto fields(auto& self) {
    return std::tie(self.number, self.first_datagram, self.first_packet, self.stamp, self.capture,
                    self.latency, self.capture_utc, self.traits, self.run, self.previous,
                    self.marks, self.opening, self.is_in_shorthand, self.bound_by);
  }
};

/// `seal` is as it travels, so that nobody can write the same seal in another way.
Bytes signed_text(const std::string& feed, Epoch epoch, FrameStart start, ByteView seal,
                  const Digest& digest) {
  Bytes text = encode(feed, epoch, start, digest);
  Writer(text).raw(seal);
  return text;
}

}  // namespace

Bytes seal_frame(const Frame& frame, ByteView packed, FrameStart start, const std::string& feed,
                 const SigningKey& key) {
  const Seal seal{frame.number,
                  frame.first_datagram,
                  frame.first_packet,
                  frame.stamp,
                  frame.capture,
                  to_millis16(frame.latency),
                  frame.capture_utc,
                  frame.traits,
                  frame.run,
                  frame.previous,
                  frame.marks,
                  frame.opening,
                  packed.size() != frame.bytes.size(),
                  frame.bound_by};
  Bytes trailer = encode_body(seal);
  const Bytes text = signed_text(feed, frame.epoch, start, trailer, frame.digest);
  Writer(trailer).put(key.sign(kPurpose, text));
  Writer(trailer).put(static_cast<TrailerSize>(trailer.size()));
  return trailer;
}

FramePtr open_frame(ByteView sealed, FrameStart start, const EpochStart& epoch_start,
                    VerifyingKey& key, Proof proof) {
  if (sealed.size() < sizeof(TrailerSize)) return nullptr;
  const size_t trailer =
      sizeof(TrailerSize) + Reader(sealed.last(sizeof(TrailerSize))).take<TrailerSize>();
  constexpr size_t kEnding = sizeof(Signature) + sizeof(TrailerSize);
  if (trailer > sealed.size() || trailer < kEnding) return nullptr;
  const size_t size = sealed.size() - trailer;
  const ByteView written = sealed.subspan(size, trailer - kEnding);
  const auto signature = Reader(sealed.last(kEnding)).take<Signature>();
  std::optional<Seal> read = decode_body<Seal>(written);
  if (!read) return nullptr;
  Seal& seal = *read;
  const ByteView packed = sealed.first(size);
  std::optional<Bytes> bytes =
      seal.is_in_shorthand ? Shorthand::restore(packed) : Bytes(packed.begin(), packed.end());
  if (!bytes) return nullptr;

  const Digest digest = digest_of(*bytes);
  const Epoch epoch = epoch_start.epoch_of_frames();
  if (proof == Proof::kSignature) {
    const Bytes text = signed_text(epoch_start.source.feed, epoch, start, written, digest);
    if (!key.verify(kPurpose, text, signature)) return nullptr;
  }
  return std::make_shared<const Frame>(Frame{.epoch = epoch,
                                             .number = seal.number,
                                             .first_datagram = seal.first_datagram,
                                             .first_packet = seal.first_packet,
                                             .stamp = seal.stamp,
                                             .capture = seal.capture,
                                             .latency = seal.latency,
                                             .capture_utc = seal.capture_utc,
                                             .traits = seal.traits,
                                             .run = seal.run,
                                             .previous = seal.previous,
                                             .marks = std::move(seal.marks),
                                             .opening = std::move(seal.opening),
                                             .bytes = *std::move(bytes),
                                             .digest = digest,
                                             .is_spare = epoch_start.stands_in_for.has_value(),
                                             .timeline = epoch_start.timeline,
                                             .bound_by = seal.bound_by});
}

}  // namespace lockstep
