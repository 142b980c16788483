#pragma once

#include "core/link/message_type.h"

namespace lockstep {

/// Single datagrams. 8 to 10 are those of host/reception.h.
enum class ControlMessage : std::uint8_t {
  kSums = static_cast<std::uint8_t>(Channel::kControl),
  kSumsInAnswer,
  kInventory,
  kRevocation,
  /// A Swarm's messages begin here.
  kStock,
  kSliceOfChange,
  /// A Courier's messages begin here.
  kSlice = static_cast<std::uint8_t>(Channel::kControl) + 11,
  kSliceReceived,
  /// The hosts' ids, answered by lists of receipts.
  kRollCall,
  /// From the server to a host, and back.
  kAskReceipt,
  kReceipt,
};

/// The first byte of what a Courier carries.
enum class Letter : std::uint8_t {
  /// Between servers: a Position, and the entries after it.
  kAskEntries,
  kEntries,
  /// Between an edge and a server.
  kAskView,
  kView,
  /// From an edge to a server that has no log: the proof that there is one.
  kProofOfLog,
  /// A lone server's log, sealed, for an edge to keep and to give back.
  kSealedLog,
  kVoteQuestion,
  kVoteAnswer,
  kAskCandidacy,
  kCandidacy,
  /// To a source, since only a source may name keepers without a vote.
  kAskBootstrap,
  /// Between a command and a server.
  kRequest,
  kAnswer,
  /// In answer to kAskBootstrap.
  kWhyNoBootstrap,
  /// To an edge, which answers with its kSealedLog.
  kAskSealedLog,
  /// From a source to each server: its LeastLatencies.
  kLeastLatencies,
};
inline constexpr Letter kLastLetter = Letter::kLeastLatencies;

}  // namespace lockstep
