#pragma once

// A blank host has no link, so these are datagrams of their own, on a server's port. Each question
// is padded to the size of the largest answer, and draws one answer at most.

#include "core/base/message.h"
#include "core/control/tickets.h"

namespace lockstep {

/// Beside those of wire::PacketType.
enum class EnrolmentPacket : std::uint8_t { kQuestion = 0xd1, kAnswer = 0xd2 };

struct EnrolmentQuestion {
  static constexpr size_t kBytes = 1200;

  Claim claim;
  std::uint16_t page = 0;

  static auto fields(auto& self) { return std::tie(self.claim, self.page); }
};

/// Only a whole box proves anything. The rest merely explains a failure.
struct EnrolmentAnswer {
  static constexpr size_t kPageBytes = 1024;

  enum class Kind : std::uint8_t { kUnknown, kExpired, kRevoked, kUsed, kVoting, kPage };

  Kind kind = Kind::kUnknown;
  /// The question's, which a stranger off the path cannot know.
  PublicKey ticket{};
  std::uint16_t page = 0;
  std::uint16_t pages = 0;
  /// To the claimed key.
  Bytes sealed;

  static auto fields(auto& self) {
    return std::tie(self.kind, self.ticket, self.page, self.pages, self.sealed);
  }
};

}  // namespace lockstep
