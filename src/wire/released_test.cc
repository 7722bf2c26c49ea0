// T781. Every message of release 0.4.0, as that encoded it with a value in every field and list.

#include <gtest/gtest.h>

#include <msgpack.hpp>

#include "wire/codec.h"

namespace tenure::wire {
namespace {

constexpr size_t kBodyAt = 5;  // After the length and the type.

// Whether a reader that ignores further fields finds the same in both.
// NOLINTNEXTLINE(misc-no-recursion): only as deep as the message.
bool extends(const msgpack::object& ours, const msgpack::object& old) {
  if (old.type != msgpack::type::ARRAY || ours.type != old.type) return ours == old;
  bool same = ours.via.array.size >= old.via.array.size;
  for (size_t i = 0; same && i < old.via.array.size; ++i)
    same = extends(ours.via.array.ptr[i], old.via.array.ptr[i]);
  return same;
}

template <typename Message>
void expect_both_ways(const std::vector<std::string>& frames) {
  const auto body = [](const std::string& frame) {
    return msgpack::unpack(&frame[kBodyAt], frame.size() - kBodyAt);
  };
  for (const std::string& hex : frames) {
    SCOPED_TRACE(hex);
    std::string old;
    for (size_t at = 0; at < hex.size(); at += 2)
      old += static_cast<char>(std::stoi(hex.substr(at, 2), nullptr, 16));
    Decoder<Message> decoder;
    decoder.feed(old);
    const Result<std::optional<Message>> message = decoder.next();
    ASSERT_TRUE(message) << message.error();

    std::string ours;
    encode(message->value(), ours);
    EXPECT_EQ(ours[kBodyAt - 1], old[kBodyAt - 1]);
    EXPECT_TRUE(extends(body(ours).get(), body(old).get()));
  }
}

// NOLINTBEGIN(bugprone-suspicious-missing-comma): a long frame takes several lines.
TEST(ReleasedMessages, EveryRequestIsUnderstoodBothWays) {
  expect_both_ways<Request>({
      "08000000009602030405c307",
      "270000000196029197a163910405c3a167a168c20ac2910c919b0d01a16e0f10a17112a173a174a175a176",
      "03000000029102",
      "03000000039102",
      "1c00000004970291a163c391a16596060791089109c3c291920c0d93c3910fc3",
      "1c00000005960291a163919b0401a1650607a16809a16aa16ba16ca16dc30fc3",
      "03000000069102",
      "0500000007930203c3",
      "08000000089391a162039104",
      "1300000009940291a16396040591069107c3c291920a0b",
      "290000000a98020304019197a165910607c3a169a16ac20c919b0d01a16e0f10a17112a173a174a175a176a1"
      "77",
      "030000000b9102",
      "030000000c9102",
      "070000000d9302a163a164",
      "090000000e9502a16304a165c3",
      "0f0000000f940296030491059106c2c3c2910a",
      "0400000010920203",
      "06000000119302a163c3",
      "1e00000012980201a1630494910591a166c2c39295a169a16a0b0c910da16e910f10",
      "0400000013920203",
      "05000000149202a163",
      "050000001593020304",
      "1a0000001693029aa1630405a1660791080195a169a16a0b0c910d0e0fc3",
  });
}

TEST(ReleasedMessages, SoIsEveryReply) {
  expect_both_ways<Reply>({
      "050000000092a16203",
      "2c00000001930203919304059501a16699a16708090ac2a16c0dcb402b000000000000cb402d000000000000"
      "a1709111",
      "0400000002920203",
      "270000000392029501a16399a164050607c3a1690acb4025000000000000cb4027000000000000a16d910e",
      "170100000492029ea163a164050696cb401a000000000000cb401e000000000000cb4021000000000000cb40"
      "23000000000000cb4025000000000000cb40270000000000009196a16da16ea16fcb402f0000000000001191"
      "9212a173919b1415a176a177cb40378000000000009119c3cb403a800000000000cb403b800000000000a163"
      "1e919ca16599a166212223c3a16b26cb4043400000000000cb4043c00000000000c29199a1702b2c2dc3a175"
      "30cb4048400000000000cb4048c000000000009199a179343536c2a16439cb404cc00000000000cb404d4000"
      "00000000a168a16999a16a3f4041c3a16f44cb4051200000000000cb405160000000000091479148a175a176"
      "a177a178cb4053200000000000a17a91a161c3",
      "0a0000000592029194a16304c2c3",
      "05000000069202a163",
      "1f00000007920299a163040506c2a16809cb4023000000000000cb4025000000000000",
      "3900000008960292919aa1630405a1660791080195a169a16a0b0c910d0e0f109211919512131415a1769193"
      "a17718c29295a17aa1611c1d911ea16520",
      "0b000000099702a163040506079108",
  });
}
// NOLINTEND(bugprone-suspicious-missing-comma)

}  // namespace
}  // namespace tenure::wire
