import pytest

from splitrank.catalog.item import CatalogError
from splitrank.catalog.readers.files import read_catalog


@pytest.mark.parametrize(
    "template",
    [
        "id,title,image\na,Hat,{}",
        "id,title,url\na,Hat,{}",
        "Handle,Title,Variant Price,Image Src\na,Hat,1.00,{}",
        "Handle,Title,Variant Price,Variant Image\na,Hat,1.00,{}",
        "ID,Type,SKU,Name,Published,Regular price,Images\n1,simple,a,Hat,1,1.00,{}",
        "handleId,fieldType,name,productImageUrl\na,Product,Hat,{}",
    ],
)
def test_script_url_is_refused_with_its_line(tmp_path, template):
    path = tmp_path / "products.csv"
    path.write_text(template.format("JavaScript:alert(1)//a.jpg") + "\n")
    with pytest.raises(CatalogError, match=r"line 2.*scheme"):
        read_catalog(path)
