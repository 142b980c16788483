#pragma once

#include <memory>
#include <optional>
#include <stdexcept>

#include "core/egress/connections.h"
#include "core/input/rtp.h"
#include "os/io/stream_url.h"
#include "os/io/worker.h"
#include "os/rist/sent_flow.h"

namespace lockstep::io {

class SrtListener;

/// What is to leave next.
struct Piece {
  ByteView bytes;
  /// When it should leave.
  LocalTime due{};
  /// On an RTP output, one for each datagram.
  std::span<const RtpHeader> headers;
  /// The frame that `bytes` are the rest of, unless the output is paced.
  FramePtr frame;
  /// The count of the first datagram, by which FEC is laid out. Without it they get no FEC.
  std::optional<DatagramNumber> first_number;

  /// Once so many bytes have gone, which fill whole datagrams.
  [[nodiscard]] Piece after(size_t sent, size_t datagram_bytes) const {
    Piece rest = *this;
    rest.bytes = bytes.subspan(sent);
    rest.headers = headers.subspan(std::min(sent / datagram_bytes, headers.size()));
    if (first_number) *rest.first_number += sent / datagram_bytes;
    return rest;
  }
};

/// An open output. Its calls throw when it has failed, and it is then opened anew.
class OutputWriter {
 public:
  virtual ~OutputWriter() = default;

  /// Returns how many of the bytes it took. Only a recording may block.
  virtual size_t send(const Piece& piece) = 0;
  /// Becomes writable when send() can take more. Without one, send() is tried again in a moment.
  [[nodiscard]] virtual int descriptor() const { return -1; }
  /// Whether it hands the kernel runs of datagrams, which cost much less than single ones.
  [[nodiscard]] virtual bool uses_offload() const { return false; }
  /// Keeps a connection up and reports on it, many times a second. A writer without one is tended
  /// once a second, while another thread may be in send().
  virtual void tend() {}
  /// If it needs tending at a certain moment, besides.
  [[nodiscard]] virtual LocalTime next_wake() const { return kNever; }
  /// Becomes readable when tend() has something to answer.
  [[nodiscard]] virtual int incoming() const { return -1; }
  /// Otherwise it is still calling, and nobody knows whether its frames arrive.
  [[nodiscard]] virtual bool is_heard() const { return true; }
  /// For a writer that has connections: those that are open.
  virtual std::vector<Connection> take_connections() { return {}; }
  /// With the packets since the last call.
  virtual LastMile take_last_mile() { return {}; }
  /// The errno with which the kernel refused some of the bytes that send() took since the last
  /// call, or 0.
  virtual int take_refusal() { return 0; }
  /// If it stamps its packets: how late one may leave, and still reach its receivers in time.
  [[nodiscard]] virtual Duration stamp_holds_for() const { return {}; }
  /// From when closing would take nothing from its receivers.
  [[nodiscard]] virtual LocalTime played_out_at() const { return kLongAgo; }
  /// Such as "sending to 192.0.2.1:6000".
  [[nodiscard]] virtual std::string describe() const = 0;
};

/// Another output or node is writing to the file, and has the frames that were waiting for it.
struct FileInUse : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// These may block, and throw when the output cannot be opened.

std::unique_ptr<OutputWriter> open_udp_writer(const StreamUrl& url, Worker& worker);
/// It calls, unless it is given the `listener` whose callers it is to serve.
std::unique_ptr<OutputWriter> open_srt_writer(const StreamUrl& url, Worker& worker,
                                              SrtListener* listener = nullptr);
/// It goes on with `flow`, or begins one there. A receiver throws away what it holds of a flow when
/// another comes.
std::unique_ptr<OutputWriter> open_rist_writer(const StreamUrl& url, Worker& worker,
                                               std::optional<rist::SentFlow>& flow);
/// A recording, a named pipe or standard output.
std::unique_ptr<OutputWriter> open_file_writer(const StreamUrl& url, Worker& worker);

}  // namespace lockstep::io
