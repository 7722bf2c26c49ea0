#include "platform/buffer_pool.h"

#include "platform/test_support.h"

namespace tenure {
namespace {

constexpr size_t kTable = 512 << 10;
constexpr size_t kOutsize = 4 << 20;

// A weak pointer shows whether the pool still has a buffer that nobody uses.
class BufferPoolTest : public LoopTest {
 protected:
  using Given = std::weak_ptr<Bytes>;

  BufferPool& pool_ = loop_.buffers();
};

TEST_F(BufferPoolTest, ReusesOnlyWhatWasGivenBack) {
  const Given first = pool_.take(kTable);
  const auto again = pool_.take(kTable - 512);
  EXPECT_EQ(again, first.lock());
  EXPECT_EQ(again->size(), kTable - 512);
  EXPECT_NE(pool_.take(kTable), again);
}

TEST_F(BufferPoolTest, KeepsTheLastThreeTablesThroughAPause) {
  std::vector in_use{pool_.take(kTable), pool_.take(kTable), pool_.take(kTable), pool_.take(kTable),
                     pool_.take(kOutsize)};
  const std::vector<Given> given(in_use.begin(), in_use.end());
  in_use.clear();
  ASSERT_TRUE(eventually([&] { return given[0].expired(); }));
  EXPECT_FALSE(given[1].expired());
  EXPECT_FALSE(given[2].expired());
  EXPECT_FALSE(given[3].expired());
  EXPECT_TRUE(given[4].expired());
}

TEST_F(BufferPoolTest, KeepsTheTablesThoughSmallerReadsCameLater) {
  std::vector in_use{pool_.take(kTable), pool_.take(kTable), pool_.take(kTable / 16),
                     pool_.take(kTable / 16)};
  const std::vector<Given> given(in_use.begin(), in_use.end());
  in_use.clear();
  ASSERT_TRUE(eventually([&] { return given[0].expired() || given[2].expired(); }));
  EXPECT_FALSE(given[0].expired());
  EXPECT_FALSE(given[1].expired());
}

TEST_F(BufferPoolTest, LetsGoOfABurstThoughReadsNeverPause) {
  const Given burst = std::vector{pool_.take(kTable), pool_.take(kTable), pool_.take(kTable)}[0];
  const std::vector kept{pool_.take(kTable / 4), pool_.take(kTable / 4)};
  EXPECT_TRUE(eventually([&] {
    pool_.take(kTable / 4);
    return burst.expired();
  }));
}

TEST_F(BufferPoolTest, AnOutsizeBufferTakesThePlaceOfTheSpareOnes) {
  const Given spare = pool_.take(kTable);
  const Given outsize = pool_.take(kOutsize);
  EXPECT_TRUE(spare.expired());
  EXPECT_EQ(pool_.take(kOutsize).use_count(), 2);
  EXPECT_FALSE(outsize.expired());
}

}  // namespace
}  // namespace tenure
