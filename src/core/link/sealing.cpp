#include <cstring>

#include "core/link/opening.h"
#include "core/link/wire.h"

namespace lockstep {
namespace {

wire::DataHeader header_of(ByteView datagram) {
  wire::DataHeader header;
  std::memcpy(&header, datagram.data(), sizeof header);
  return header;
}

}  // namespace

void seal_datagrams(Cipher& key, MutableBytes datagrams, size_t size) {
  for (; !datagrams.empty(); datagrams = datagrams.subspan(size)) {
    key.seal(header_of(datagrams).counter.word,
             datagrams.first(size).subspan(sizeof(wire::DataHeader)));
  }
}

std::optional<std::uint32_t> session_index_of(ByteView datagram) {
  if (datagram.size() <= kSealBytes) return std::nullopt;
  const wire::Header header = header_of(datagram).header;
  return header.type() == wire::PacketType::kData ? std::optional(header.index()) : std::nullopt;
}

bool open_datagram(Cipher& key, MutableBytes datagram) {
  return key.open(header_of(datagram).counter.word, datagram.subspan(sizeof(wire::DataHeader)));
}

}  // namespace lockstep
