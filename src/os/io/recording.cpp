#include "os/io/recording.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <map>

#include "core/base/frame.h"
#include "core/ts/packet.h"
#include "os/net/file_descriptor.h"

namespace lockstep::io {
namespace {

constexpr const char* kNoteName = "user.lockstep.last-write";
constexpr off_t kPacketBytes = ts::kPacketBytes;
constexpr off_t kPageBytes = 4096;
/// Sound that goes on for longer after a picture is in frames of its own.
constexpr ts::Ticks kLongestFrame = ts::kTicksPerSecond;

struct Note {
  std::int64_t begins = 0;
  std::int64_t ends = 0;
};

/// Where the last picture begins, or where the last whole packet ends if the last frame has none.
/// `size` if the file's end is no transport stream.
off_t start_of_last_picture(int file, off_t size) {
  const FileDescriptor readable(
      open(("/proc/self/fd/" + std::to_string(file)).c_str(), O_RDONLY | O_CLOEXEC));
  const off_t from = std::max<off_t>(size - off_t{kMaxFrameBytes}, 0) / kPacketBytes * kPacketBytes;
  Bytes tail(size - from);
  if (pread(readable.get(), tail.data(), tail.size(), from) != std::ssize(tail)) return size;
  const off_t whole = std::ssize(tail) / kPacketBytes * kPacketBytes;
  if (whole < std::ssize(tail) && tail[whole] != ts::kSyncByte) return size;
  std::map<ts::Pid, ts::Ticks> last_stamps;
  for (off_t at = whole - kPacketBytes; at >= 0; at -= kPacketBytes) {
    if (tail[at] != ts::kSyncByte) return size;
    const ts::Packet packet(ByteView(tail).subspan(at));
    const auto start = ts::pes_start(packet);
    if (start && start->is_video()) return from + at;
    if (!start || !start->pts) continue;
    const ts::Ticks last = last_stamps.try_emplace(packet.pid(), *start->pts).first->second;
    if (ts::ticks_between(*start->pts, last) > kLongestFrame) break;
  }
  return whole > 0 ? from + whole : size;
}

}  // namespace

bool note_write(int file, off_t begins, off_t ends) {
  const Note note{begins, ends};
  return fsetxattr(file, kNoteName, &note, sizeof note, 0) == 0;
}

off_t remove_cut_frame(int file) {
  struct stat about{};
  checked(fstat(file, &about), "cannot open it");
  const off_t size = about.st_size;
  Note note;
  if (fgetxattr(file, kNoteName, &note, sizeof note) != sizeof note) note = {};
  // One page in 47 ends where a packet does, and then only the note shows the cut.
  const bool is_short = size < note.ends && size % kPageBytes == 0;
  if (!is_short && size % kPacketBytes == 0) return 0;
  // After a power cut the note may be ahead of the file.
  const bool is_noted = is_short && note.begins >= 0 && note.begins <= size;
  const off_t kept = is_noted ? note.begins : start_of_last_picture(file, size);
  if (kept < size) checked(ftruncate(file, kept), "cannot remove the cut frame at its end");
  return size - kept;
}

}  // namespace lockstep::io
