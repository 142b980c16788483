#pragma once

#include <optional>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// Turns SIGTERM, SIGINT and SIGHUP into things to read, and ignores the signals of failed writes.
/// Make it before any thread, since threads inherit the mask.
class Signals {
 public:
  Signals();

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  [[nodiscard]] std::optional<int> next() const;

 private:
  FileDescriptor descriptor_;
};

}  // namespace lockstep
