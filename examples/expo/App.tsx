import { SplitRankProvider, type Tile, TilePicture, useFeed } from "@splitrank/react-native";
import { useState } from "react";
import { FlatList, Pressable, Text, View } from "react-native";
import { ProductPage } from "./ProductPage";

// A real app gets these from the shop's backend and its consent dialog, and stores them for offline starts.
const gateways = [process.env.EXPO_PUBLIC_GATEWAY ?? "http://127.0.0.1:7400"];
const token = process.env.EXPO_PUBLIC_TOKEN ?? "";
const hasConsent = true;

function Feed() {
  const [openTile, setOpenTile] = useState<Tile>();
  const { listProps, recordTap, explainTile } = useFeed({ isFocused: !openTile });
  const renderTile = ({ item: tile }: { item: Tile }) => (
    <Pressable
      role="button"
      style={{ width: "50%", padding: 8 }}
      onPress={() => (recordTap(tile), setOpenTile(tile))}
      onLongPress={() => __DEV__ && alert(explainTile(tile))}
    >
      <TilePicture tile={tile} style={{ height: 200, backgroundColor: "#eee" }} />
      <Text numberOfLines={2}>{[tile.label, tile.title].filter(Boolean).join(": ")}</Text>
      <Text style={{ fontWeight: "bold" }}>{`${tile.price} ${tile.currency}`}</Text>
    </Pressable>
  );
  return (
    <View style={{ flex: 1, paddingTop: 48 }}>
      <FlatList {...listProps} renderItem={renderTile} ListEmptyComponent={<Text>Loading…</Text>} />
      {openTile && <ProductPage tile={openTile} ownList={listProps.data} setTile={setOpenTile} />}
    </View>
  );
}

export default function App() {
  return (
    <SplitRankProvider gateways={gateways} token={token} hasConsent={hasConsent}>
      <Feed />
    </SplitRankProvider>
  );
}
