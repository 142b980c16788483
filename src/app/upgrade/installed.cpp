#include "app/upgrade/installed.h"

#include <sys/auxv.h>
#include <sys/stat.h>

#include <cerrno>

#include "core/base/codec.h"
#include "core/crypto/primitives.h"

namespace lockstep {

std::filesystem::path installed_program() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel gives the address as a number.
  std::string_view path = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  // After a failed upgrade, the path is passed on as the program's name; see Successor.
  if (path == kOwnProgram) path = program_invocation_name;
  std::error_code no_working_folder;
  return std::filesystem::absolute(path, no_working_folder);
}

std::uint64_t identity_of(const std::filesystem::path& file) {
  struct stat status{};
  if (stat(file.c_str(), &status) != 0) return 0;
  const Digest digest = digest_of(encode(std::uint64_t{status.st_dev}, std::uint64_t{status.st_ino},
                                         std::int64_t{status.st_mtim.tv_sec}));
  return Reader(digest).take<std::uint64_t>();
}

}  // namespace lockstep
