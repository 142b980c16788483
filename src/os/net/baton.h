#pragma once

// In an upgrade two processes run side by side, and only one of them may write to a receiver. The
// old one passes the baton when it has done, with whatever the new one needs in order to go on.

#include <string>

#include "core/base/bytes.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

class Baton {
 public:
  /// Gives the baton of that name.
  using Maker = Baton (*)(const std::string& name);

  /// There is none.
  Baton() = default;
  /// Lists one for the next program, which inherits it by that name. Throws std::system_error.
  static Baton for_successor(const std::string& name);
  /// There is none unless the last program listed one.
  static Baton from_predecessor(const std::string& name);

  explicit operator bool() const { return static_cast<bool>(taking_end_); }

  /// Never blocks. Only the first call counts. `state` is small, and `bulk` may have any size.
  void pass(ByteView state, ByteView bulk = {}) const;

  /// Becomes readable once it has been passed, or its holder has gone.
  [[nodiscard]] int descriptor() const { return taking_end_.get(); }
  /// Once it has been passed, and before take().
  [[nodiscard]] Bytes bulk() const;
  /// What was passed, if anything was. After this there is none.
  Bytes take();

 private:
  FileDescriptor passing_end_;
  FileDescriptor taking_end_;
  FileDescriptor bulk_;
};

}  // namespace lockstep
