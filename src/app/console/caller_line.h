#pragma once

// A command that the API runs works for the API's caller, and must propose nothing once that caller
// or the API has gone. So before each proposal it asks the API, over a socket that it inherits.

#include <functional>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// The API's side. The command gets commands_end() as its standard input, and kVariable set.
class CallerLine {
 public:
  static constexpr const char* kVariable = "LOCKSTEP_CALLER_ON_STDIN";

  CallerLine();

  [[nodiscard]] int commands_end() const { return commands_.get(); }
  /// It is readable while the command waits for an answer.
  [[nodiscard]] int own_end() const { return own_.get(); }
  /// Does nothing if the command has not asked.
  void answer_by(const std::function<bool()>& is_awaited) const;

 private:
  FileDescriptor own_;
  FileDescriptor commands_;
};

/// The command's side. One that a person runs is its own caller.
[[nodiscard]] bool is_this_command_awaited();

}  // namespace lockstep
