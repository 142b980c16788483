#pragma once

#include <memory>

#include "core/base/frame.h"
#include "os/io/stream_url.h"
#include "os/io/worker.h"

namespace lockstep::io {

/// The part of a frame that is to leave next.
struct Piece {
  const Frame* frame;
  size_t offset;
  size_t size;
  /// When it should leave.
  LocalTime due;

  [[nodiscard]] ByteView bytes() const { return ByteView(frame->bytes).subspan(offset, size); }
};

/// An open output. Its calls throw when it has failed, and it is then opened anew.
class OutputWriter {
 public:
  virtual ~OutputWriter() = default;

  /// Returns how many of the bytes it took. Only a recording may block.
  virtual size_t send(const Piece& piece) = 0;
  /// Becomes writable when send() can take more. Without one, send() is tried again in a moment.
  [[nodiscard]] virtual int descriptor() const { return -1; }
  /// For a writer with a connection: keeps it up and reports on it. Called many times a second.
  virtual void tend() {}
  /// Otherwise it is still calling, and frames are dropped.
  [[nodiscard]] virtual bool can_deliver() const { return true; }
  /// If it stamps its packets: how late one may leave, and still reach its receivers in time.
  [[nodiscard]] virtual Duration stamp_holds_for() const { return {}; }
  /// Such as "sending to 192.0.2.1:6000".
  [[nodiscard]] virtual std::string describe() const = 0;
};

// These may block, and throw when the output cannot be opened.

std::unique_ptr<OutputWriter> open_udp_writer(const StreamUrl& url);
std::unique_ptr<OutputWriter> open_srt_writer(const StreamUrl& url, Worker& worker);
std::unique_ptr<OutputWriter> open_rist_writer(const StreamUrl& url, Worker& worker);
/// A recording, a named pipe or standard output.
std::unique_ptr<OutputWriter> open_file_writer(const StreamUrl& url);

}  // namespace lockstep::io
