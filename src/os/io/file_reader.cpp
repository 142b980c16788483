#include <fcntl.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "core/ts/aligner.h"
#include "core/ts/replay_schedule.h"
#include "os/io/backlog.h"
#include "os/io/readers.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

constexpr size_t kReadBytes = 65536;
/// A pipe that gets this far ahead of its own time stamps is not live, and is held to their pace.
constexpr Duration kMostPipeLead = 2s;
constexpr size_t kHeldBackReadBytes = 7 * ts::kPacketBytes;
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

ts::Aligner::PacketHandler into(ts::ReplaySchedule& schedule) {
  return [&schedule](ByteView packets) {
    ts::for_each_packet(packets, [&](const ts::Packet& packet) { schedule.add(packet); });
  };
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

/// Waits until `resume` and then for something to read, and never rests long enough to seem frozen.
/// Returns false if the pipe is silent and another has its path.
bool watch_pipe(int descriptor, const std::filesystem::path& path, LocalTime resume,
                const Worker& worker, Backlog& backlog) {
  LocalTime look_at = std::max(resume, local_now()) + kLookAtPathEvery;
  for (bool readable = false; !readable && !worker.stopping();) {
    const LocalTime now = local_now();
    if (now < resume) {
      worker.wait(std::min(resume, now + Backlog::kPatience));
      backlog.note_awake(local_now());
      continue;
    }
    readable = worker.wait(now + Backlog::kPatience, descriptor, POLLIN);
    readable ? backlog.note_awake(local_now()) : backlog.note_empty(local_now());
    if (readable || now < look_at) continue;
    if (is_replaced(descriptor, path)) return false;
    look_at = now + kLookAtPathEvery;
  }
  return true;
}

void pass_pipe(int descriptor, const std::filesystem::path& path, Worker& worker,
               const ChunkHandler& deliver) {
  Duration stream_time{};
  ts::ReplaySchedule schedule([&](Duration at, ByteView /*packets*/) { stream_time = at; });
  ts::Aligner aligner(into(schedule), [](ByteView /*junk*/) {});
  Bytes buffer(kReadBytes);
  size_t read_bytes = kReadBytes;
  std::optional<LocalTime> start;
  LocalTime resume = kLongAgo;
  Backlog backlog(local_now());
  while (watch_pipe(descriptor, path, resume, worker, backlog)) {
    const ByteView bytes = read_some(descriptor, MutableBytes(buffer).first(read_bytes), worker);
    if (bytes.empty()) return;
    const LocalTime now = local_now();
    deliver({.arrived = now,
             .doubt = backlog.doubt(now),
             .bytes{bytes.begin(), bytes.end()},
             .join = start ? Join::kFollows : Join::kNewSender});
    start = start.value_or(now);
    aligner.add(bytes);
    // A little fast, so that a live encoder's clock can never run ahead of it.
    resume = *start + stream_time - (stream_time / 2000) - kMostPipeLead;
    if (resume > now) read_bytes = kHeldBackReadBytes;
  }
}

void play_file(int descriptor, bool loop, Worker& worker, const ChunkHandler& deliver) {
  LocalTime start = local_now();
  // Each round is a new sender, so that a picture that the file's end cuts short is found.
  Join join = Join::kNewSender;
  ts::ReplaySchedule schedule([&](Duration at, ByteView packets) {
    if (const LocalTime now = local_now(); now - (start + at) > kMostFileLag) start = now - at;
    worker.sleep_until(start + at);
    if (join == Join::kNewSender) worker.report_working(loop ? "playing in a loop" : "playing");
    deliver({.arrived = start + at,
             .bytes{packets.begin(), packets.end()},
             .join = std::exchange(join, Join::kFollows)});
  });
  const auto has_played = [&join] { return join == Join::kFollows; };
  Bytes junk;
  ts::Aligner aligner(into(schedule), [&junk](ByteView bytes) {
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
  bool again = true;
  while (again && !worker.stopping()) {
    const FileDescriptor file(
        checked(named ? open(url.path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)
                      : fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0),
                "cannot open it"));
    struct stat about{};
    checked(fstat(file.get(), &about), "cannot open it");
    if (S_ISDIR(about.st_mode)) throw std::runtime_error("it is a folder");
    if (S_ISREG(about.st_mode)) {
      play_file(file.get(), url.loop, worker, deliver);
    } else {
      worker.report_working("reading");
      pass_pipe(file.get(), url.path, worker, deliver);
    }
    // A named pipe outlasts its writers.
    again = named && is_named_pipe(file.get(), about);
  }
  if (!worker.stopping()) worker.warn("it has come to its end");
}

}  // namespace lockstep::io
