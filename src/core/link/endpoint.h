#pragma once

// The dialer, the responder and the table of links all speak for one node. What they share is here,
// with the limits on what a stranger can make that node send or log.

#include "core/base/flat_map.h"
#include "core/base/rate_limit.h"
#include "core/link/admission.h"

namespace lockstep {

struct Session;

/// Which session each of our indexes names; null while its handshake lasts.
using IndexTable = FlatMap<wire::Index, Session*>;

/// Keeps an index in its table.
class IndexLease {
 public:
  IndexLease(IndexTable& table, SecretSource& secrets);
  IndexLease(IndexLease&& other) noexcept
      : table_(std::exchange(other.table_, nullptr)), index_(other.index_) {}
  IndexLease& operator=(IndexLease&&) = delete;
  ~IndexLease();

  [[nodiscard]] wire::Index index() const { return index_; }
  void assign(Session& session) { (*table_)[index_] = &session; }

 private:
  IndexTable* table_;
  wire::Index index_ = 0;
};

/// Where a datagram goes or came from, and by which of our lines.
struct Remote {
  LineIndex line = 0;
  Address address;

  auto operator<=>(const Remote&) const = default;
};

/// A handshake that has proved who the peer is.
struct LinkAgreement {
  IndexLease lease;
  NoiseHandshake::Keys keys;
  wire::Hello hello;
  /// Where the peer has shown that it receives.
  Remote from;
  LocalTime started;
  /// When the certificate that we showed was issued.
  UtcTime our_issue;

  [[nodiscard]] Path path_to(NodeId peer) const { return {peer, from.line, hello.line}; }
};

/// What every part of the link layer shares: who we are, and the ways out.
struct Endpoint {
  Endpoint(Credentials own, std::string own_region, const SecretSeed& seed, DatagramSink& sink,
           EventSink& event_sink, Presence own_presence,
           std::vector<LineSettings> own_lines = {LineSettings{}});

  void transmit(const Remote& to, ByteView datagram);
  /// As DatagramSink's.
  MutableBytes add_datagrams(const Remote& to, size_t size, size_t count) {
    const MutableBytes room = network.add_datagrams(to.line, to.address, size, count);
    const size_t packets = room.size() / size;
    counters.packets_sent += packets;
    counters.bytes_sent += room.size();
    counters.lines[to.line].packets_sent += packets;
    counters.lines[to.line].bytes_sent += room.size();
    return room;
  }
  /// For answers that anyone can provoke; they are dropped when there are too many.
  void answer_stranger(LocalTime now, const Remote& to, ByteView datagram);
  /// For warnings that anyone can provoke; likewise.
  void warn(LocalTime now, std::string_view name, std::string message, const Address& address);

  [[nodiscard]] wire::Mac ticket_for(const PublicKey& ephemeral) const;
  [[nodiscard]] Bytes hello(LocalTime now, wire::Index index, LineIndex line);
  [[nodiscard]] LineIndex line_count() const { return static_cast<LineIndex>(lines.size()); }
  [[nodiscard]] wire::LineAddresses line_addresses() const;
  /// Why the author of `theirs`, who proved `identity`, may not link with us, if it may not.
  [[nodiscard]] std::optional<wire::Reason> objection(LocalTime now, const wire::Hello& theirs,
                                                      const PublicKey& identity) const;
  /// Counts and logs that we turned `who` away.
  void note_refusal(LocalTime now, std::string_view who, const Address& address,
                    wire::Reason reason);
  /// Logs that `address` says it turned us away.
  void note_rejection(LocalTime now, const Address& address, const wire::Refusal& refusal);

  void note_duplicate(LocalTime now, Duplicate seen) {
    duplicate = std::move(seen);
    duplicate_seen_at = now;
  }

  Credentials credentials;
  ExchangeKey link_key;
  std::string region;
  Presence presence;
  std::vector<LineSettings> lines;
  SecretSource secrets;
  std::uint64_t boot;
  LocalTime first_hello_at = kNever;
  /// Binds each handshake to the version, the set's name and its admitting key.
  Digest prologue;
  Admission admission;
  IndexTable indexes;
  std::uint64_t sessions_made = 0;
  LinkCounters counters;
  DatagramSink& network;
  EventSink& events;
  RateLimit stranger_answers{100us, 4096};
  RateLimit warnings{5s, 2};
  Duplicate duplicate;
  LocalTime duplicate_seen_at = kLongAgo;
  /// When a server last refused this host because an older one has its name.
  LocalTime name_taken_at = kLongAgo;
};

/// A keyed hash of fixed-length input, cheap enough to run on every packet of a flood.
wire::Mac short_mac(const SecretSeed& key, ByteView message);
[[nodiscard]] bool same_mac(const wire::Mac& left, const wire::Mac& right);

std::optional<RunningDate> host_date_of(LocalTime now, const wire::Hello& hello);

}  // namespace lockstep
