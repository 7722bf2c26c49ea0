#include "protocol/layout/notices.h"

namespace tenure {

void Notice::merge(const Notice& other) {
  if (other.retired > retired) {
    retired = other.retired;
    drained.reset();
  }
  if (other.retired == retired) drained |= other.drained;
}

void encode_notices(const NoticePage& page, ExtentBuilder& out) {
  out.begin_sector();
  for (const Notice& notice : page) out.put(notice.retired).put_disks(notice.drained);
}

NoticePage decode_notices(SectorView sector) {
  FieldReader fields(sector);
  NoticePage page;
  for (Notice& notice : page) notice = {fields.get<Epoch>(), fields.get_disks()};
  return page;
}

}  // namespace tenure
