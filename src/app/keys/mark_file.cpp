#include "app/keys/mark_file.h"

#include "app/keys/files.h"
#include "core/log/format.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr const char* kEnding = ".begun";

struct StoredMark {
  PublicKey authority{};
  LogMark mark;

  static auto fields(auto& self) { return std::tie(self.authority, self.mark); }
};

}  // namespace

std::optional<LogMark> mark_beside(fs::path key_file, const PublicKey& authority) {
  const fs::path& file = key_file.replace_extension(kEnding);
  if (std::error_code unknown; !exists(file, unknown)) return std::nullopt;
  try {
    const auto stored = unpack<StoredMark>(read_wrapped(file, FileKind::kMark));
    if (stored && stored->authority != authority) return std::nullopt;
    return stored.value_or(StoredMark{}).mark;
  } catch (const std::runtime_error&) {
    return LogMark{};
  }
}

void leave_mark_beside(fs::path key_file, const PublicKey& authority, const LogMark& mark) {
  if (mark_beside(key_file, authority) == mark) return;
  const fs::path& file = key_file.replace_extension(kEnding);
  try {
    write_wrapped(
        file, FileKind::kMark,
        "The set's log has begun, so no empty disk may begin another. It holds no secret.",
        pack(StoredMark{authority, mark}), IfExists::kReplace);
    // A command may run as another user than the node.
    permissions(file, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  } catch (const std::runtime_error&) {
    return;
  }
}

}  // namespace lockstep
