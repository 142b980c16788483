#pragma once

// Carries a few bytes between the hosts of one site, which have no link to each other. They go
// through every server that both are linked to. A server passes on only what comes from a host of
// that site, which an edge's view of the log cannot show, and the signature keeps it from making
// any up.

#include <map>

#include "core/base/membership.h"
#include "core/crypto/signed.h"
#include "core/link/links.h"

namespace lockstep {

struct TwinNote {
  static constexpr std::string_view kPurpose = "lockstep twin note";

  SiteId site = SiteId::kNone;
  Certificate sender;
  /// By the sender's clock, to put its notes in order.
  LocalTime sent{};
  Bytes bytes;

  static auto fields(auto& self) { return std::tie(self.site, self.sender, self.sent, self.bytes); }
};

class TwinNotes {
 public:
  explicit TwinNotes(Links& links) : links_(links) {}

  /// An edge hears only the site that it last sent to.
  void send(LocalTime now, SiteId site, Bytes bytes);
  void handle_message(LocalTime now, const Peer& from, ByteView message,
                      const Membership& membership);
  /// By sender: the newest that each of the site's other hosts has sent since the last call.
  std::map<std::string, Bytes> take() { return std::exchange(unread_, {}); }

 private:
  struct Newest {
    LocalTime sent{};
    LocalTime heard{};
  };

  void hear(LocalTime now, const Signed<TwinNote>& note);

  Links& links_;
  SiteId site_ = SiteId::kNone;
  std::map<std::string, Newest> newest_;
  std::map<std::string, Bytes> unread_;
};

}  // namespace lockstep
