#pragma once

// The form in which a host's memory is stored. It shares no structure with the wire but the
// certificate, which key files hold too, so a new wire version leaves it readable.

#include <map>

#include "core/feed/bookmark.h"
#include "core/feed/signed_epoch.h"

namespace lockstep {

struct Remembered {
  struct Feed {
    std::string name;
    /// Without its signatures, which only the wire's form could be checked against.
    SignedEpoch signed_epoch;
  };

  std::vector<Address> servers;
  std::vector<Feed> feeds;
  /// By feed. Only an edge that was stopped leaves any.
  std::map<std::string, Bookmark> bookmarks;
  /// By feed: what it holds of the lease, in the form that Node gives.
  std::map<std::string, Bytes> papers;
};

Bytes to_stored(const Remembered& remembered);
/// Leaves out what it cannot read.
Remembered from_stored(ByteView stored);

}  // namespace lockstep
