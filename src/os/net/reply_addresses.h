#pragma once

#include "core/base/address.h"
#include "core/base/flat_map.h"
#include "core/base/time.h"

namespace lockstep {

/// Remembers which of this machine's addresses each peer sends to. An answer from any other would
/// be dropped by the peer's NAT or firewall.
class ReplyAddresses {
 public:
  void note(LocalTime now, const Address& peer, const Address& local);
  /// The default Address, which leaves it to the routing table, for a peer that has gone quiet:
  /// this machine may have lost the address that it used.
  Address source_for(LocalTime now, const Address& peer);

 private:
  struct Entry {
    Address local;
    LocalTime heard{};
  };

  void keep(const Address& peer, Entry entry);

  // Entries in use move to `young_`. When it fills, as under a flood, `old_` is thrown away.
  FlatMap<Address, Entry> young_;
  FlatMap<Address, Entry> old_;
};

}  // namespace lockstep
