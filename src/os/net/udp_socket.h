#pragma once

#include <optional>

#include "core/base/address.h"
#include "os/net/file_descriptor.h"

namespace lockstep {

/// What a socket asks for each way: a keyframe of a 120 Mbps feed, with room to spare.
inline constexpr int kSocketBufferBytes = 8 << 20;

/// A bound, non-blocking UDP socket with large buffers. UdpReceiver and UdpSender carry its data.
class UdpSocket {
 public:
  /// [::] means every IPv4 and IPv6 address. Throws std::system_error.
  /// Other programs may bind a `shared` address too, as the members of a multicast group do.
  /// With an `interface`'s index, it sends and hears by that one alone.
  /// With a `lasting_name`, it passes from program to program in an upgrade; see inheritance.h.
  explicit UdpSocket(const Address& listen, bool shared = false, unsigned interface = 0,
                     const std::string& lasting_name = {});
  /// One more descriptor of the socket that a library has bound to `address`, if that can be found.
  /// It blocks if the library's does.
  static std::optional<UdpSocket> bound_to(const Address& address);

  [[nodiscard]] int descriptor() const { return descriptor_.get(); }
  [[nodiscard]] int family() const { return family_; }
  [[nodiscard]] Address address() const;
  /// Until take_history().
  [[nodiscard]] bool is_inherited() const { return static_cast<bool>(history_); }
  /// What the last program noted of it.
  FileDescriptor take_history() { return std::move(history_); }
  /// Of that size each way, as far as the kernel grants it.
  void ask_for_buffers(int bytes) const;
  /// The smaller of the two buffers that the kernel granted.
  [[nodiscard]] int buffer_bytes() const;
  /// What it has sent that has not yet left the machine, as the kernel charges it.
  [[nodiscard]] int unsent_bytes() const;
  /// A socket that sends from the same address and port, with a small buffer of its own. All that
  /// arrives still comes to this one. Throws std::system_error.
  [[nodiscard]] UdpSocket sending_twin() const;

  /// Whether the kernel accepted the option.
  bool set_option(int level, int name, int value) const;
  /// Negative if the kernel does not know the option.
  [[nodiscard]] int option(int level, int name) const;

 private:
  /// Not yet bound.
  explicit UdpSocket(int family);
  UdpSocket(int family, FileDescriptor descriptor)
      : family_(family), descriptor_(std::move(descriptor)) {}
  void bind_to(const Address& address) const;

  int family_;
  FileDescriptor descriptor_;
  FileDescriptor history_;
};

}  // namespace lockstep
