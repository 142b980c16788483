#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "os/net/file_descriptor.h"

namespace lockstep::lab {

/// A pipe for children to write to, read line by line. It outlasts their restarts.
class LinePipe {
 public:
  explicit LinePipe(std::function<void(std::string_view)> on_line);

  [[nodiscard]] int read_end() const { return read_end_.get(); }
  [[nodiscard]] int write_end() const { return write_end_.get(); }
  /// Hands on every whole line that has come. Never blocks.
  void drain();

 private:
  std::function<void(std::string_view)> on_line_;
  FileDescriptor read_end_;
  FileDescriptor write_end_;
  std::string partial_;
};

}  // namespace lockstep::lab
