#pragma once

// A signed stream of random frames, for tests of the parts that carry it.

#include "core/feed/frame_seal.h"
#include "core/feed/stream.h"
#include "core/link/test_network.h"

namespace lockstep::test {

struct FrameLog final : FrameListener {
  [[nodiscard]] Role role() const override { return own_role; }
  void frame_verified(LocalTime /*now*/, const FramePtr& frame) override {
    verified.push_back(frame);
  }
  void frame_rejected(LocalTime /*now*/, NodeId supplier) override { blamed.push_back(supplier); }

  Role own_role = Role::kEdge;
  std::vector<FramePtr> verified;
  std::vector<NodeId> blamed;
};

struct NoRoutes final : Router {
  void send_to_source(LocalTime /*now*/, ByteView /*message*/) override {}
  void send_from_source(LocalTime /*now*/, NodeId /*to*/, ByteView /*message*/) override {}
  [[nodiscard]] std::optional<NodeId> parent() const override { return {}; }
  [[nodiscard]] const Certificate* leader() const override { return nullptr; }
  [[nodiscard]] const std::vector<Server>& servers() const override { return none; }

  std::vector<Server> none;
};

inline Bytes random_bytes(Random& random, size_t size) {
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random.next());
  return bytes;
}

class TestFeed {
 public:
  static constexpr size_t kSymbolBytes = symbol_bytes_for(kDefaultPacketBytes);
  static constexpr FeedTime kStart{1h};

  explicit TestFeed(Epoch epoch = 7) {
    signed_epoch.epoch_start =
        Signed<EpochStart>::by(key, {epoch, TimelineId{1}, 0, kSymbolBytes, source.certificate});
    signed_epoch.beacon = Signed<Beacon>::by(key, {.epoch = epoch,
                                                   .time = kStart,
                                                   .oldest_seq = kFirstCount,
                                                   .next_seq = kFirstCount,
                                                   .latency = Millis16{1200},
                                                   .input = InputState::kReceiving});
  }

  /// Appends a frame of `size` bytes, captured 20 ms after the last.
  void add_frame(size_t size, bool keyframe = false) {
    Frame& frame = frames.emplace_back(Frame{.epoch = signed_epoch.epoch(),
                                             .number = frames.size(),
                                             .capture = kStart + 20ms * frames.size(),
                                             .latency = 1200ms,
                                             .bytes = random_bytes(random, size)});
    Bytes sealed = frame.bytes;
    frame.digest = digest_of(frame.bytes);
    Writer(sealed).raw(seal_frame(frame, frame.bytes, {kFirstCount + symbols.size(), keyframe},
                                  source.certificate.feed, key));
    std::uint16_t index = 0;
    for (ByteView rest = sealed; !rest.empty(); ++index) {
      const size_t taken = std::min(rest.size(), kSymbolBytes - SymbolHeader::kBytes);
      Writer writer(symbols.emplace_back());
      SymbolHeader{static_cast<std::uint16_t>(taken),
                   taken == rest.size(),
                   keyframe,
                   index,
                   frame.capture,
                   Millis16{1200}}
          .write(writer);
      writer.raw(rest.first(taken));
      rest = rest.subspan(taken);
    }
  }

  [[nodiscard]] Bytes parity(std::span<const Seq> members, std::uint8_t row) const {
    Bytes sum(kSymbolBytes);
    for (size_t rank = 0; rank < members.size(); ++rank) {
      add_multiple(sum, parity_coefficient(row, rank), symbols[members[rank] - kFirstCount]);
    }
    return sum;
  }

  Credentials source = test_credentials("source", Role::kSource);
  SigningKey key = source.signing_key();
  Random random{1};
  SignedEpoch signed_epoch;
  std::vector<Frame> frames;
  std::vector<Bytes> symbols;
};

}  // namespace lockstep::test
