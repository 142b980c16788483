#include "core/feed/frame_seal.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep frame";

/// Ends a sealed frame, and does not count itself.
using TrailerSize = std::uint16_t;

struct Seal {
  FrameNumber number = 0;
  DatagramNumber first_datagram = 0;
  RtpPhase rtp_phase;
  FeedTime capture{};
  Millis16 latency{};
  UtcTime capture_utc{};
  FrameTraits traits;
  EncoderId encoder{};
  Bytes marks;
  Bytes opening;

  static auto fields(auto& self) {
    return std::tie(self.number, self.first_datagram, self.rtp_phase, self.capture, self.latency,
                    self.capture_utc, self.traits, self.encoder, self.marks, self.opening);
  }
};

Bytes signed_text(const std::string& feed, Epoch epoch, FrameStart start, const Seal& seal,
                  const Digest& digest) {
  return encode(feed, epoch, start, seal, digest);
}

}  // namespace

Bytes seal_frame(const Frame& frame, FrameStart start, const std::string& feed,
                 const SigningKey& key) {
  const Seal seal{frame.number,
                  frame.first_datagram,
                  frame.rtp_phase,
                  frame.capture,
                  to_millis16(frame.latency),
                  frame.capture_utc,
                  frame.traits,
                  frame.encoder,
                  frame.marks,
                  frame.opening};
  Bytes trailer = encode(seal, key.sign(kPurpose, signed_text(feed, frame.epoch, start, seal,
                                                              digest_of(frame.bytes))));
  Writer(trailer).put(static_cast<TrailerSize>(trailer.size()));
  return trailer;
}

FramePtr open_frame(Bytes sealed, FrameStart start, const EpochStart& epoch_start) {
  if (sealed.size() < sizeof(TrailerSize)) return nullptr;
  const size_t trailer =
      sizeof(TrailerSize) + Reader(ByteView(sealed).last(sizeof(TrailerSize))).take<TrailerSize>();
  if (trailer > sealed.size()) return nullptr;
  const size_t size = sealed.size() - trailer;
  Reader reader(ByteView(sealed).subspan(size));
  auto seal = reader.take<Seal>();
  const auto signature = reader.take<Signature>();
  if (!reader.ok()) return nullptr;

  sealed.resize(size);
  const Digest digest = digest_of(sealed);
  const Bytes text = signed_text(epoch_start.source.feed, epoch_start.epoch, start, seal, digest);
  if (!verify(epoch_start.source.key, kPurpose, text, signature)) return nullptr;
  return std::make_shared<const Frame>(Frame{.epoch = epoch_start.epoch,
                                             .number = seal.number,
                                             .first_datagram = seal.first_datagram,
                                             .rtp_phase = seal.rtp_phase,
                                             .capture = seal.capture,
                                             .latency = seal.latency,
                                             .capture_utc = seal.capture_utc,
                                             .traits = seal.traits,
                                             .encoder = seal.encoder,
                                             .marks = std::move(seal.marks),
                                             .opening = std::move(seal.opening),
                                             .bytes = std::move(sealed),
                                             .digest = digest});
}

}  // namespace lockstep
