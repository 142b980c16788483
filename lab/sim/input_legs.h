#pragma once

// A source's input by several legs. Each leg's datagrams go through the program's own sender lock
// and RTP reader, and all through its own merge, as they do in src/os/io.

#include <deque>

#include "core/input/legs.h"
#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "core/node/node.h"
#include "lab/sim/oscillator.h"

namespace lockstep::lab {

/// One frame as it leaves a muxer.
struct MuxedFrame {
  ByteView bytes;
  TrueTime begins{};
  /// Its last datagram leaves so much later.
  Duration takes{};
  /// Of the encoder.
  std::uint32_t run = 0;
  bool second_muxer = false;
};

/// Of one feed at one source.
class InputLegs {
 public:
  InputLegs(const World& world, NodeIndex source, size_t feed, EventSink& events);

  /// Each leg that takes that muxer's frames brings it, but for what its faults cost.
  void add(const MuxedFrame& frame);
  /// The program starts, and has missed all that came before.
  void open(TrueTime now);
  /// From now on it keeps what the program reads.
  void begin_history();
  [[nodiscard]] io::InputHandover handover(LocalTime now) const { return merge_->hand_over(now); }
  /// A new program takes the sockets over, and reads that history first.
  void hand_over(TrueTime now);

  /// When there is next something to read, or to wait no longer for.
  [[nodiscard]] TrueTime next_time(const Oscillator& oscillator) const;
  void read(TrueTime now, const Oscillator& oscillator, Node& source);

 private:
  struct Datagram {
    TrueTime arrives{};
    /// Each run of the encoder and each reconnection sends from a new port.
    std::uint16_t port = 0;
    Bytes bytes;
  };

  /// What the program has for one socket.
  struct Reader {
    explicit Reader(io::ChunkHandler deliver) : unwrapper(std::move(deliver)) {}

    io::RtpUnwrapper unwrapper;
    io::SenderLock lock{[this](io::Chunk chunk) { unwrapper.add(std::move(chunk)); }};
  };

  struct Leg {
    LegSpec spec;
    std::vector<Fault> faults;
    std::deque<Datagram> on_the_way;
    std::optional<std::vector<Datagram>> history;
    /// So many of those on the way are history, and take no room in the socket.
    size_t replayed = 0;
    TrueTime last_arrival = kNodesStart;
    std::uint16_t port = 0;
    std::uint16_t sequence = 0;
    std::unique_ptr<Reader> reader;
    bool has_overflowed = false;
    /// Of a slate: the next frame of the clip, and when the clip last began.
    size_t slate_frame = 0;
    TrueTime slate_began{};

    [[nodiscard]] TrueTime next_slate_time() const;
  };

  void send(Leg& leg, const MuxedFrame& frame);
  void read_socket(Leg& leg, TrueTime now, const Oscillator& oscillator);
  void read_slate(size_t index, TrueTime now, const Oscillator& oscillator);

  const InputSpec& spec_;
  EventSink& events_;
  Duration transport_delay_;
  Random jitter_;
  std::vector<Bytes> slate_;
  std::vector<Leg> legs_;
  std::optional<io::Legs> merge_;
  std::vector<std::pair<size_t, io::Chunk>> chunks_;
  bool takes_over_ = false;
  TrueTime opened_{};
  TrueTime last_read_{};
};

}  // namespace lockstep::lab
