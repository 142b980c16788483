#pragma once

// A server's side of enrolment; see code.h. It puts claims to the vote, hands out the boxes of
// those that are in the log, and refuses the keys that are retired.

#include "core/control/control.h"
#include "core/enrol/messages.h"

namespace lockstep {

class Registrar {
 public:
  Registrar(Links& links, Control& control, DatagramSink& network, EventSink& events,
            const SecretSeed& seed)
      : links_(links), control_(control), network_(network), events_(events), secrets_(seed) {}

  /// Returns false if it is no question for this host, or names no ticket.
  bool handle_datagram(LocalTime now, LineIndex line, const Address& from, ByteView datagram);
  void tick(LocalTime now);

 private:
  /// Nothing if it may be voted on.
  [[nodiscard]] std::optional<EnrolmentAnswer::Kind> standing_of(const Claim& claim,
                                                                 const Ticket& ticket,
                                                                 UtcTime date) const;
  [[nodiscard]] std::optional<Ticket> ticket_for(const Claim& claim) const;
  EnrolmentAnswer answer(LocalTime now, const EnrolmentQuestion& question, const Ticket& ticket);
  void propose(LocalTime now, const DeskAnswer& settled);
  void retire_keys(LocalTime now);

  Links& links_;
  Control& control_;
  DatagramSink& network_;
  EventSink& events_;
  SecretSource secrets_;
  /// By ticket. All that have come during one vote go into the next.
  std::map<PublicKey, Claim> waiting_;
  bool is_voting_ = false;
  /// When the last vote began, and the set's date then.
  std::optional<std::pair<LocalTime, UtcTime>> date_;
  RateLimit votes_{200ms};
  /// Each costs a signature's check and a key exchange.
  RateLimit answers_{2ms, 32};
  RateLimit strangers_{5ms, 32};
  Position reviewed_;
  std::map<std::string, std::shared_ptr<const Bytes>, std::less<>> retired_;
};

}  // namespace lockstep
