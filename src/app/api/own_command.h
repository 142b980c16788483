#pragma once

// Reports, plans and the doctor can take much time and memory. So the API runs this same program
// for each, which can be ended, and which gives its memory back.

#include <filesystem>
#include <functional>
#include <vector>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// A file that lies only in memory.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view text = {});

  [[nodiscard]] int descriptor() const { return file_.get(); }
  [[nodiscard]] std::filesystem::path path() const;

 private:
  FileDescriptor file_;
};

/// Throws std::runtime_error if it cannot be read.
std::string contents_of(const std::filesystem::path& file);

struct CommandResult {
  int code = 0;
  std::string output;
  /// Without the last line break.
  std::string complaint;
};

/// Throws ApiFailure if the command is killed or takes two minutes. It proposes a change only while
/// that `is_awaited`.
CommandResult run_own_command(std::vector<std::string> words,
                              const std::function<bool()>& is_awaited);

}  // namespace lockstep
