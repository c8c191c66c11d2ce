import { type Tile, TilePicture, useDevice, useFeed } from "@splitrank/react-native";
import { useMemo } from "react";
import { Button, FlatList, Modal, Text, View } from "react-native";

interface Props {
  tile: Tile;
  ownList: readonly Tile[]; // It could be search results: any objects with an `itemId`.
  setTile: (tile?: Tile) => void;
}

const getName = (item: { title: string; itemId: string }) => item.title || item.itemId;

function Row({ label, items }: { label: string; items?: { title: string; itemId: string }[] }) {
  return items?.length ? <Text numberOfLines={2}>{`${label}: ${items.map(getName).join(", ")}`}</Text> : null;
}

/** It stands for the shop's own screen. It covers the feed, and the session continues. */
export function ProductPage({ tile, ownList, setTile }: Props) {
  const device = useDevice();
  const rows = useMemo(
    () => ({
      Similar: device?.getSimilarTiles(tile, 3),
      "Goes with it": device?.getComplementaryTiles([tile], 3),
      "Best of your list": device?.rankItems(ownList.slice(-500)).slice(0, 3),
    }),
    [device, tile],
  );
  const { listProps } = useFeed({
    columnCount: 1,
    surface: { name: "category", filter: { category: tile.category || undefined } },
  });
  const onClose = () => setTile(undefined);
  return (
    <Modal onRequestClose={onClose}>
      <View style={{ flex: 1, gap: 12, padding: 24, paddingTop: 48 }}>
        <TilePicture tile={tile} style={{ height: 240 }} />
        <Text style={{ fontSize: 22 }}>{tile.title}</Text>
        {Object.entries(rows).map(([label, items]) => (
          <Row key={label} label={label} items={items} />
        ))}
        <Text style={{ fontWeight: "bold" }}>{`More in ${tile.category || "the shop"}`}</Text>
        <FlatList
          {...listProps}
          renderItem={({ item }) => (
            <Text
              testID="surface-tile"
              style={{ paddingVertical: 24 }}
            >{`${getName(item)}, ${item.price}`}</Text>
          )}
        />
        <Button title="Back" onPress={onClose} />
      </View>
    </Modal>
  );
}
