#include "lab/image_area.h"

#include <gmock/gmock.h>

namespace tenure::lab {
namespace {

using disk::ImageTag;
using testing::ElementsAre;
using testing::IsEmpty;

class ImageArea : public testing::Test {
 protected:
  void write(Generation generation, uint64_t serial, size_t from = 0) {
    const auto [offset, sector] = place_write(*disk::encode_image_sector("vm", generation), serial);
    std::copy(sector.begin() + from, sector.end(), area_.begin() + offset + from);
  }
  std::vector<ImageTag> look() { return watcher_.look(std::span(area_).first<kImageAreaBytes>()); }

 private:
  std::vector<uint8_t> area_ = std::vector<uint8_t>(kImageAreaBytes);
  ImageWatcher watcher_;
};

TEST_F(ImageArea, EachWriteIsSeenOnceEvenALateOne) {
  EXPECT_THAT(look(), IsEmpty());
  uint64_t serial = 0;
  for (const Generation generation : {4, 4, 5, 4}) {
    write(generation, ++serial);
    EXPECT_THAT(look(), ElementsAre(ImageTag{"vm", generation}));
    EXPECT_THAT(look(), IsEmpty());
  }
}

TEST_F(ImageArea, AHalfWrittenSectorIsNotSeenUntilItIsWhole) {
  write(4, 1);
  look();
  write(5, 2, kSectorBytes / 2);
  EXPECT_THAT(look(), IsEmpty());
  write(5, 2);
  EXPECT_THAT(look(), ElementsAre(ImageTag{"vm", 5}));
}

}  // namespace
}  // namespace tenure::lab
