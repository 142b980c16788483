#include "os/io/srt_handshake_filter.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>

#include "os/net/udp_receiver.h"

namespace lockstep::io {
namespace {

using Words = std::vector<std::uint32_t>;

Words handshake_of(std::uint32_t window, const std::string& filter, size_t other_extensions = 2) {
  Words words{0x8000'0000, 0, 0, 0, 5, 7, 1, 1500, window, ~0U, 1, 1, 0, 0, 0, 0};
  // Digits in other extensions, such as a stream id, mean nothing.
  while (other_extensions-- > 0) words.insert(words.end(), {0x5'0002, 0x3131'3131, 0x3131'3131});
  if (filter.empty()) return words;
  words.push_back(0x7'0000 | ((filter.size() + 3) / 4));
  for (size_t at = 0; at < filter.size(); ++at) {
    if (at % 4 == 0) words.push_back(0);
    words.back() |= std::uint32_t{static_cast<std::uint8_t>(filter[at])} << (8 * (at % 4));
  }
  return words;
}

/// It is followed by a packet of data, so that nothing has to be awaited in vain.
bool passes_filter(Words words) {
  const UdpSocket port(Address::v4(INADDR_LOOPBACK, 0));
  filter_handshakes(port);
  UdpReceiver receiver(port);
  const SocketAddress name(port.address());
  std::ranges::transform(words, words.begin(), htonl);
  for (const Words& packet : {words, Words(4)})
    sendto(port.descriptor(), packet.data(), 4 * packet.size(), 0, name.get(), name.size());
  pollfd readable{.fd = port.descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&readable, 1, 30'000), 1);
  const ReceivedDatagram* first = receiver.next();
  return first != nullptr && first->bytes.size() == 4 * words.size();
}

TEST(SrtHandshakeFilter, PassesWhatPeersReallyAskFor) {
  for (const char* filter : {"", "fec", "fec,cols:10,rows:5", "fec,rows:100,cols:100",
                             "fec,cols:999,rows:-999,layout:staircase,arq:always"}) {
    for (const size_t others : {0, 1, 5})
      EXPECT_TRUE(passes_filter(handshake_of(1'000'000, filter, others))) << filter;
  }
}

TEST(SrtHandshakeFilter, DropsAHugeMatrixWhereverItsDigitsLie) {
  for (std::string spaces; spaces.size() < 80; spaces += ' ')
    EXPECT_FALSE(passes_filter(handshake_of(8192, "fec,cols:" + spaces + "1000"))) << spaces.size();
  for (size_t others = 0; others < 20; ++others)
    EXPECT_FALSE(passes_filter(handshake_of(8192, "fec,rows:60000,cols:2", others))) << others;
}

TEST(SrtHandshakeFilter, DropsAHugeWindow) {
  EXPECT_FALSE(passes_filter(handshake_of(1U << 30U, "")));
  EXPECT_FALSE(passes_filter(handshake_of(~0U, "")));
}

}  // namespace
}  // namespace lockstep::io
