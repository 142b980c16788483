#include "app/program/recent_log.h"

#include <fcntl.h>
#include <unistd.h>

#include "app/keys/files.h"

namespace lockstep {
namespace {

constexpr const char* kNewer = "recent.log";
constexpr const char* kOlder = "recent.log.1";
constexpr off_t kFileBytes = 256 * 1024;

}  // namespace

// The file is opened for each line, since two processes write it in an upgrade.
void add_to_recent_log(const std::filesystem::path& state_dir, std::string_view line) {
  const std::filesystem::path path = state_dir / kNewer;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  if (write(file.get(), line.data(), line.size()) < 0 ||
      lseek(file.get(), 0, SEEK_CUR) < kFileBytes)
    return;
  std::error_code ignored;
  rename(path, state_dir / kOlder, ignored);
}

std::string read_recent_log(const std::filesystem::path& state_dir, size_t lines, size_t bytes) {
  const std::string text =
      '\n' + text_or_nothing(state_dir / kOlder) + text_or_nothing(state_dir / kNewer);
  const size_t end = text.rfind('\n');
  size_t start = end;
  for (; lines > 0 && start > 0; --lines) {
    const size_t before = text.rfind('\n', start - 1);
    if (end - before > bytes) break;
    start = before;
  }
  return text.substr(start + 1, end - start);
}

}  // namespace lockstep
