// RTP datagrams and their SMPTE 2022-1 FEC, changed, lost and timed as the input directs, through
// an input's decoder.

#include "core/fec/decoder.h"
#include "core/fec/encoder.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

void run(Reader script) {
  LocalTime now{1h};
  LocalTime released = kLongAgo;
  const Address sender = Address::v4(0x7f00'0001, 4000);
  fec::Encoder encoder({4, 4});
  fec::Decoder decoder(std::nullopt, [&](const io::Chunk& chunk) {
    require(chunk.arrived >= released && chunk.arrived <= now, "times rise and have passed");
    released = chunk.arrived;
  });
  /// Returns whether the datagram arrives.
  const auto carry = [&script](Bytes& datagram) {
    const auto fate = script.take<std::uint8_t>() % 8;
    if (fate == 1) mutate(script, datagram);
    return fate != 2;
  };
  for (DatagramNumber number = 65'500; !script.rest().empty(); ++number) {
    now += script.take<std::uint8_t>() * 200us;
    const io::RtpHeader header = io::rtp_header(number, number * 90, 7);
    Bytes payload(ts::kPacketBytes * (1 + (number % 2)), ts::kSyncByte);
    payload[4] = number;
    fec::Encoder::Due due;
    encoder.add(number, header, payload, due);
    payload.insert(payload.begin(), header.begin(), header.end());
    decoder.note_sender(now, sender);
    if (carry(payload)) decoder.add({.arrived = now, .bytes = payload});
    for (std::vector<Bytes>* kind : {&due.rows, &due.columns}) {
      for (Bytes& datagram : *kind) {
        if (carry(datagram)) decoder.add_fec(now, sender, datagram);
      }
    }
    decoder.advance(now);
  }
  decoder.advance(now += fec::Decoder::kMostLearnedDelay + fec::Decoder::kMostHeldBack);
  require(decoder.next_wake() == kNever, "nothing is held for longer than the most delay");
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
