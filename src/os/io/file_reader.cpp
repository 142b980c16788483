#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "core/ts/aligner.h"
#include "core/ts/replay_schedule.h"
#include "os/io/backlog.h"
#include "os/io/pipe_queue.h"
#include "os/io/readers.h"
#include "os/net/inheritance.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

constexpr size_t kReadBytes = 65536;
/// After a longer stall the file goes on from where it was, as there is no catching up in time.
constexpr Duration kMostFileLag = 500ms;
constexpr size_t kJunkToPassOn = 4096;
constexpr Duration kLookAtPathEvery = 100ms;
/// A clip whose stamps span no time would otherwise be played as fast as it can be read.
constexpr Duration kShortestRound = 5ms;

/// Empty at the end, or when the worker stops.
ByteView read_some(int descriptor, MutableBytes buffer, const Worker& worker) {
  while (!worker.stopping()) {
    if (!worker.wait(kNever, descriptor, POLLIN)) continue;
    const ssize_t size = read(descriptor, buffer.data(), buffer.size());
    if (size >= 0 || (errno != EAGAIN && errno != EINTR)) {
      return buffer.first(checked(size, "cannot read"));
    }
  }
  return {};
}

/// Whether `path` has come to name another file than the one that is open.
bool is_replaced(int descriptor, const std::filesystem::path& path) {
  struct stat open{};
  struct stat named{};
  return fstat(descriptor, &open) == 0 && stat(path.c_str(), &named) == 0 &&
         (open.st_dev != named.st_dev || open.st_ino != named.st_ino);
}

/// Otherwise it ends with its writer, even if it was opened by a path such as /dev/fd/3.
bool is_named_pipe(int descriptor, const struct stat& about) {
  struct statfs disk{};
  return S_ISFIFO(about.st_mode) &&
         (fstatfs(descriptor, &disk) != 0 || disk.f_type != PIPEFS_MAGIC);
}

class PipeReader {
 public:
  PipeReader(int descriptor, Worker& worker) : descriptor_(descriptor), worker_(worker) {}

  /// Returns when the pipe has ended, or is silent and another has its path.
  void run(const std::filesystem::path& path, const ChunkHandler& deliver) {
    LocalTime look_at = kLongAgo;
    for (bool has_ended = false; !worker_.stopping();) {
      // Another writer may come before the queue is empty, so an end is tried again.
      const bool readable = wait(!has_ended && queue_.has_room());
      has_ended = readable && !read_once();
      if (has_ended && queue_.empty()) return;
      const LocalTime now = local_now();
      queue_.advance(now, deliver);
      const bool is_silent = !readable && queue_.empty();
      if (is_silent && now < look_at) continue;
      if (is_silent && is_replaced(descriptor_, path)) return;
      look_at = now + kLookAtPathEvery;
    }
  }

 private:
  /// Never rests long enough to seem frozen. Returns whether there is something to read.
  bool wait(bool for_bytes) {
    const LocalTime until = std::min(queue_.next_wake(), local_now() + Backlog::kPatience);
    const bool readable = worker_.wait(until, for_bytes ? descriptor_ : -1, POLLIN);
    const bool is_empty = for_bytes && !readable && queue_.empty();
    is_empty ? backlog_.note_empty(local_now()) : backlog_.note_awake(local_now());
    return readable;
  }

  /// Returns false if it has no writer.
  bool read_once() {
    const ssize_t size = read(descriptor_, buffer_.data(), buffer_.size());
    if (size < 0 && (errno == EAGAIN || errno == EINTR)) return true;
    const ByteView bytes = ByteView(buffer_).first(checked(size, "cannot read"));
    if (bytes.empty()) return false;
    const LocalTime now = local_now();
    queue_.add_read({.arrived = now,
                     .doubt = backlog_.doubt(now),
                     .bytes{bytes.begin(), bytes.end()},
                     .join = std::exchange(join_, Join::kFollows)});
    if (const Duration dropped = queue_.take_dropped(); dropped > 0s) {
      worker_.warn(
          fmt::format("skipped {:.1f} s of the stream, which its live writer had got ahead",
                      to_seconds(dropped)));
    }
    return true;
  }

  int descriptor_;
  Worker& worker_;
  Bytes buffer_ = Bytes(kReadBytes);
  PipeQueue queue_;
  Backlog backlog_{local_now()};
  Join join_ = Join::kNewSender;
};

void play_file(int descriptor, bool loop, Worker& worker, const ChunkHandler& deliver) {
  LocalTime start = local_now();
  // Each round is a new sender, so that a picture that the file's end cuts short is found.
  Join join = Join::kNewSender;
  ts::ReplaySchedule schedule([&](Duration at, ByteView packets) {
    const LocalTime now = local_now();
    if (now - (start + at) > (loop ? ts::kMostLoopLag : kMostFileLag)) start = now - at;
    worker.sleep_until(start + at);
    if (join == Join::kNewSender) worker.report_working(loop ? "playing in a loop" : "playing");
    deliver({.arrived = start + at,
             .bytes{packets.begin(), packets.end()},
             .join = std::exchange(join, Join::kFollows)});
  });
  const auto has_played = [&join] { return join == Join::kFollows; };
  Bytes junk;
  const auto add = [&schedule](ByteView packets) { schedule.add_all(packets); };
  ts::Aligner aligner(add, [&junk](ByteView bytes) {
    if (junk.size() < kJunkToPassOn) junk.insert(junk.end(), bytes.begin(), bytes.end());
  });

  Bytes buffer(kReadBytes);
  do {
    const LocalTime began = local_now();
    join = Join::kNewSender;
    for (ByteView bytes; !(bytes = read_some(descriptor, buffer, worker)).empty();) {
      aligner.add(bytes);
    }
    schedule.flush();
    aligner.reset();
    worker.sleep_until(began + kShortestRound);
    checked(lseek(descriptor, 0, SEEK_SET), "cannot go back to the file's start");
  } while (loop && has_played() && !worker.stopping());

  if (has_played() || worker.stopping()) return;
  deliver({.arrived = local_now(), .bytes = std::move(junk)});  // The framer says what it is.
  throw std::runtime_error("the file holds no MPEG-TS packets");
}

}  // namespace

void read_file(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver) {
  const bool named = url.transport == Transport::kFile;
  const std::string lasting_name = "pipe from " + url.path.string();
  bool again = true;
  while (again && !worker.stopping()) {
    FileDescriptor file = take_inherited(lasting_name).socket;
    if (!file) {
      file =
          FileDescriptor(checked(named ? open(url.path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)
                                       : fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0),
                                 "cannot open it"));
    }
    struct stat about{};
    checked(fstat(file.get(), &about), "cannot open it");
    if (S_ISDIR(about.st_mode)) throw std::runtime_error("it is a folder");
    if (S_ISREG(about.st_mode)) {
      play_file(file.get(), url.loop, worker, deliver);
    } else {
      // An encoder that writes in a moment with no reader is ended for that.
      if (named && S_ISFIFO(about.st_mode)) make_lasting(lasting_name, file.get());
      worker.report_working("reading");
      PipeReader(file.get(), worker).run(url.path, deliver);
    }
    // A named pipe outlasts its writers.
    again = named && is_named_pipe(file.get(), about);
  }
  if (!worker.stopping()) worker.warn("it has come to its end");
}

}  // namespace lockstep::io
